# Closed standard streams became files of the JVM

**Found by** an independent model-run test of the clients.

**How it showed.** `append <&-` stored the JDK's module file, and `read --commit <&- >&-` checkpointed records that nobody received.

**Cause.** The JVM opens its files under the lowest free descriptors.

**Fix.** The launcher opens each closed stream on `/dev/null` in the wrong direction, so using it fails.

**Test.** The script that showed it.
