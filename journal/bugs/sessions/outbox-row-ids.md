# The outbox recipe lost rows with concurrent writers

**Found by** an independent model-run test of the clients.

**How it showed.** A relay that used PostgreSQL row ids as record numbers passed over rows that committed late, and then deleted them.

**Cause.** Ids are assigned before the commit, so they do not become visible in order. The log cannot see a row that it is never sent.

**Fix.** The recipe lets the one relay number rows after they have committed. The first version numbered them in a subquery, which PostgreSQL may run once per row; an independent model-run test saw rows out of order, so it is now `MATERIALIZED`. The SQLite example is unchanged, since SQLite has one writer.

The old recipe cannot be made to fail safely: a row that commits late leaves the same gap as one that was rolled back, and gaps are allowed.

**Test.** The script that showed it, with the new statements: eight writers, 4,000 rows. The build has no test, because it needs PostgreSQL.
