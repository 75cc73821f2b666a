# A replica on a full disk looked healthy

Found by an independent model-run test of monitoring. The replica reopened every second and was `active` until its next write, so
`/ready` was sometimes 200, `log status` could show five active replicas, and the recovery alert never fired.

**Fix.** `FullDiskStatus` keeps the status `failed` across runs until 1 MiB is free and the failed write has succeeded. The replica
still votes, serves and deletes meanwhile. The alert no longer needs an unchanged offset for a failed replica.

**Test.** `FullDiskTest.rejoinsOnceUnrelatedFileNoLongerFillsDisk`.
