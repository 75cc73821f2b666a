# A reusable outbox relay

Each user wrote the relay from a page of SQL. That recipe also split a transaction at its batch limit, so a reader could see an order without its payment.
The options were compared by reasoning; only the chosen ones were built, and `PaymentsTest` checks them.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Source of numbers | Row ids, which [commit out of order](../bugs/sessions/outbox-row-ids.md). The session's last number, because a replaced relay would number new rows below its successor's, which deletes them unsent. Logical decoding, which needs a replication slot and its rights | A counter row. Its lock orders the commits of competing relays |
| Locking | An advisory lock in a transaction, which a paused relay holds without limit | One statement in autocommit |
| Size of a numbering | 500 rows, which splits transactions, or sorts the whole backlog for each batch | All committed rows at once, ordered by their transaction's last row |
| A database that was restored | Raising the counter, which appends rows twice without notice | An error that deletes nothing |
| Packaging | A module with a driver | A package of the client that needs only `java.sql` |
