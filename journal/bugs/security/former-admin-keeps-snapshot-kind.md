# A former admin kept a snapshot kind

**Found by** an independent model-run test of rights. A user published another team's kind as an admin, and lost that
right. It could still replace the kind's snapshots if it had a consumer of that kind, or if the team could not publish.

**Cause.** Past publications were judged by their publisher's present rights. A first fix only added a heuristic.

**Fix.** The node marks a publication that needed no check of the kind, the manifest keeps that as `unrestricted`, and
such a snapshot gives no ownership. The heuristic stays for snapshots from before format 4.

**Cost.** One byte per manifest, and one more field in its JSON.

**Test.** `AccessControlTest.leavesNoSnapshotKindToFormerAdminWithConsumerOrWithoutRival`.
