/*
 * An entry commits on A, B and C. B and C are rolled back, and every voter that can votes for D, which lacks the entry.
 */
replicate_log(B, 1);
replicate_log(C, 1);
run_step(B, RESTART, ROLLBACK);
run_step(C, RESTART, ROLLBACK);
run_step(D, CAMPAIGN, 0);
run_step(D, CAMPAIGN, 0);
run_step(A, VOTE, D);
run_step(B, VOTE, D);
run_step(C, VOTE, D);
run_step(E, VOTE, D);
run_step(D, WIN, 0)
