/* A votes for B in term 2 and is rolled back. C and E restart. All logs tie, so nothing shows the forgotten vote. */
replicate_log(B, 1);
replicate_log(C, 1);
replicate_log(D, 1);
replicate_log(E, 1);
elect_leader(B, A, D);
run_step(A, RESTART, ROLLBACK);
run_step(C, RESTART, POWER_LOSS);
run_step(E, RESTART, POWER_LOSS);
run_step(A, TRUST_DISK, 0);
run_step(C, TRUST_DISK, 0);
run_step(E, TRUST_DISK, 0);
elect_leader(C, A, E)
