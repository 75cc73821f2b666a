# A refused snapshot cut another log

**Found by** an independent model-run test of recent fixes. An upload of 45 MiB at an offset beyond the end was refused, after a neighbor had lost 91% of its records.

**Cause.** The leader requested a budget for the upload's size. Its offset, kind and history were checked only afterwards.

**Fix.** The leader makes those checks first, and refuses after a read barrier. An upload that is begun and then abandoned still raises the budget.

**Test.** `SnapshotSpaceTest.invalidUploadCutsNoOtherLog`.
