# Retention thresholds use per-log budgets

This entry records a design study made before the first commit. The options were rejected by counterexample; nothing was measured.

## Problem

Retention must decide when to cut, when to evict a consumer and when to refuse appends. Each decision is a log entry, so it needs a majority that can still
write, and it must be explainable afterwards.

## Rejected options

| Option | Counterexample |
| --- | --- |
| Thresholds on the disk usage that a majority reports (the first design) | D and E fill their disks and fall behind while A, B and C report enough space. A then fails. The entry that would free space needs D or E, and they must first store a backlog that does not fit: a deadlock. In addition, growth of one log evicts the consumers of another on the same disk |
| A lagging replica holds the floor | The replica copies entries only to delete them when it has caught up |
| The newest snapshot of any kind bounds the floor | A search snapshot lets the floor pass the last ledger snapshot, which removes the ledger consumers' only recovery path |

## Decision

Each log has a byte budget that is committed in the log and reserved on every replica's node. Thresholds are fractions of that budget and are computed from
replicated state, so all replicas agree on them and no log can consume another's space. A replica behind the floor installs a state checkpoint. The floor is
bounded separately by each snapshot kind that a consumer or the log declares.
