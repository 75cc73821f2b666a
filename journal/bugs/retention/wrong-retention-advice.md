# Retention advice named the wrong holder or snapshot

**Found by** independent model-run tests of the operator's tools. A refusal's decision named a consumer that was at the end
of the log. Without a snapshot, `DISK_FULL` and the console advised an eviction that frees nothing. An eviction's JSON
result offered a snapshot of another kind than the consumer's.

**Cause.** The advice took the lowest limit that is not evictable, however far from the floor it was, and preferred a
consumer to a snapshot at the same offset. The preview used the fallback to any kind that a plain reader gets.

**Fix.** `RefusalAdvice` considers the limits in the first pinned segment, and puts a snapshot that the settings require
first. Applying an entry may not depend on segments, so the leader sends the subject and the cause in `StartRefusal`.
Decisions and the result of a real eviction change only from format 2 on. The console lists every blocking holder.

**Test.** `RetentionAdviceTest`.
