# An HTTP thread ended with a NullPointerException

**Found by** an independent model-run test of slow HTTP readers, once, as `"this._outputBuffer" is null` in a node's output.

**Cause.** The client had disconnected just before the last lines of a stream were flushed. The failed close had released the JSON
generator's buffers, and the router then wrote the error line to it. The connection was closed anyway, so no answer was wrong.

**Fix.** No error line follows an attempt to close the stream.

**Test.** `DisconnectedClientTest`, which fails with that message without the fix.
