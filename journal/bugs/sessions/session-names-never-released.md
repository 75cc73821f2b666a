# 16,384 session names blocked every new name

**Problem.** A name that has stored a number never expired, because its producer may return and repeat its input. A name per job fills the table.

**Options.** Expiry by age or by count would store such input twice without anybody's decision. So an operator deletes a name, with a reason.

- Removing the session would answer its holder with `SESSION_EXPIRED`, which leaves the batches in flight unknown. It stays as a fenced session
  that expires like a replaced one, so retries get their offsets and later batches are definitely absent.
- Every session of the name is marked, not only the last. Otherwise, once the holder has closed that one, a replica that decodes a state
  checkpoint takes a replaced session for the current one.
- The decision is a `policy_change`. A new type would make clients of 0.2.0 fail to decode the list, and the type is part of the hash, so it
  cannot be translated for them.

**Missed at first.** In 3 of 1,500 seeds, a repeated opening got its old last number without the runs, which the deletion had dropped. It now
gets `OUTCOME_UNKNOWN`.

**Tests.** `SessionTableTest`, `LateCommandTest`, and the simulator's operator with `SessionsAreExactlyOnce`.
