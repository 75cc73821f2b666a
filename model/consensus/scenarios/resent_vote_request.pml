/*
 * An entry commits on A, B and C. D, which lacks it, keeps one campaign open and collects the vote of each holder just
 * after that holder's rollback. B rejoins in between, so at most two voters are faulty at once.
 */
replicate_log(B, 1);
replicate_log(C, 1);
run_step(D, CAMPAIGN, 0);
run_step(D, CAMPAIGN, 0);
run_step(E, VOTE, D);
run_step(B, RESTART, ROLLBACK);
run_step(B, VOTE, D);
run_step(A, CAMPAIGN, 0);
elect_leader(A, C, E);
replicate_log(C, 3);
replicate_log(E, 3);
replicate_log(B, 3);
run_step(C, RESTART, ROLLBACK);
run_step(C, VOTE, D);
run_step(A, RESTART, ROLLBACK);
run_step(A, VOTE, D);
run_step(D, WIN, 0)
