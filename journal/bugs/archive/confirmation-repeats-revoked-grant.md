# `--confirm-rights` grants a revoked right again

**Open. Found by** an independent model-run test of that option, with an archive of 0.3.0. Each case repeated twice.

| Case | Cause | Next |
| --- | --- | --- |
| `cluster restore --confirm-rights` grants a prefix, which is revoked. `log restore --confirm-rights` then grants the right on its log | `AccessRestorer.confirmLogAccess` limits the grants to the log before it compares them with the recorded ones | Compare first, as `restoreLogAccess` does |
| An omitted right is granted by hand, and revoked. A confirmation brings it back | Only a restore records a right as given | Compare with the cluster's own history of rights |
| The restored log is deleted, and another takes its name. A confirmation grants the archived rights on that one | Only the name is matched | Require the log's origin |

No fix was attempted, and no test shows it.
