# An Error left a replica running with half-updated state

Found by a model-run reading of the code. The guards around a replica's tasks caught no `Error` but `OutOfMemoryError`, so after a
`StackOverflowError` or a `LinkageError` the event loop logged it and the replica continued.

**Fix.** The guards of replicas, storage tasks and the write-ahead log catch every `Error`, and the node halts.

**Test.** `TaskScopeTest`.
