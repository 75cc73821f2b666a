# Half of a file was published while its writer was idle

**Found by** an independent model-run test of the clients.

**How it showed.** The part became a snapshot, and permitted a cut.

**Cause.** Only a change during the upload was noticed.

**Fix.** `FileWriters` looks in `/proc` for a descriptor that has the file open for writing. A file lease would also see other users, but
needs the file's owner, a signal handler and a native call, which the client for Java 17 lacks.

**Cost.** A scan of the user's descriptors. A program that publishes a flushed file before closing it is refused.

**Not fixable.** A snapshot's bytes are opaque, so the file of a writer that exited early equals a complete, shorter snapshot.

**Test.** `FileWritersTest`.
