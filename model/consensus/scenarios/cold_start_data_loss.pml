/* An entry commits on A, B and C. With A and B unreachable, C restarts on an old disk and elects D. */
replicate_log(B, 1);
replicate_log(C, 1);
run_step(C, RESTART, ROLLBACK);
run_step(C, TRUST_DISK, 0);
run_step(D, CAMPAIGN, 0);
elect_leader(D, C, E)
