# A former admin kept a snapshot kind

**Found by** an independent model-run test of rights. A user published another team's kind as an admin, and lost that
right. It could still replace the kind's snapshots if it had a consumer of that kind, or if the team could not publish.

**Cause.** Past publications were judged by their publisher's present rights. A first fix only added a heuristic.

**Fix.** The node marks a publication that needed no check of the kind, the log's state keeps that mark, and
such a snapshot gives no ownership. The heuristic stays for snapshots from before format 4.

For those, the first change of rights in format 4 keeps the grants that allowed every kind until then. An earlier snapshot of
their users gives no ownership either (`StaleRightsTest`).

**Still open.** A user who lost that right before the upgrade, or was in `admin-users`, left no trace. Its snapshot equals that of a job
which publishes for others, so a refusal would stop such jobs at every upgrade.

**Cost.** Eight bytes of state per such snapshot.

**Test.** `AccessControlTest.leavesNoSnapshotKindToFormerAdminWithConsumerOrWithoutRival`.
