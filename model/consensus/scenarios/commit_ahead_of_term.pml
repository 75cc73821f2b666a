/*
 * B holds entry 1 of term 1. C leads term 2 without it, then A leads term 3 and commits it. B learns that commit and
 * completes an earlier flush before term 3 is durable, restarts in term 1, and receives a delayed append from C.
 */
flush_disk(A);
replicate_log(B, 1);
run_step(B, BEGIN_FLUSH, 0);
elect_leader(C, D, E);
run_step(A, CAMPAIGN, 0);
elect_leader(A, D, E);
replicate_log(D, 3);
replicate_log(E, 3);
flush_disk(A);
flush_disk(D);
flush_disk(E);
run_step(B, RECEIVE, 3);
run_step(B, FLUSH, 0);
run_step(B, RESTART, PROCESS_CRASH);
replicate_log(B, 2)
