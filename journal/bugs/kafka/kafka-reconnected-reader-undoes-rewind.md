# A replaced Kafka reader reconnected, and its commit undid a rewind

**Found by** an independent model-run test of the Kafka listener.

**How it showed.** A reader with `assign` was at offset 1,000 when its consumer was rewound to 0. Another client read the committed offset. The
first one reconnected and committed 1,000, which passed records that nobody had read again.

**Cause.** Such commits name no epoch. The first read of the committed offset after a rewind admitted the commits of every new connection.

**Failed attempt.** A rewind recorded the former checkpoint and the end of the log. Until the checkpoint reached that end, an offset at or above
the former checkpoint was refused on a connection that had neither read the committed offset nor committed a lower one.

That also refused the successor once it reconnected, since the two requests are identical. An independent model-run test showed that the only
reader then never checkpointed again after a rolling restart, and that automatic commits hid the error. The attempt was withdrawn.

**Not fixable.** After a forward move, or once the rewound records have been read, a replaced reader on a new connection equals its successor. The
commit's leader epoch cannot tell them apart: clients take it from fetched batches, and a fetch names no group.

**Test.** `fault-tests/known-issues/kafka-assign-reader-undoes-rewind.py`, expected to fail.
