/*
 * An entry commits on A, B and C. C is emptied and grants a vote to D, which lacks the entry. Before that vote is
 * flushed, A wins term 3 and sends C its rejoin entry, so one flush makes C ACTIVE and releases the vote.
 */
replicate_log(B, 1);
replicate_log(C, 1);
flush_disk(A);
flush_disk(B);
flush_disk(C);
run_step(C, RESTART, EMPTY_DISK);
run_step(D, CAMPAIGN, 0);
elect_leader(D, E, E);
run_step(C, VOTE, D);
run_step(A, CAMPAIGN, 0);
elect_leader(A, B, E);
replicate_log(B, 3);
replicate_log(C, 3);
replicate_log(E, 3);
flush_disk(A);
flush_disk(B);
flush_disk(E);
flush_disk(C);
run_step(D, WIN, 0)
