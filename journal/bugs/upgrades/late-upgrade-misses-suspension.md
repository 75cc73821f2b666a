# A node that was upgraded long after a restore accepted revoked rights

**Found by** an independent model-run test of upgrades. The nodes were restored while some ran 0.3.0. One was upgraded over ten minutes later, and
accepted a revoked right while the others had suspended it.

**Cause.** Release 0.3.0 skips `SuspendRights`, and stores a catalog that is past that record. The metadata log's own record of the restore
had expired, so nothing told the upgraded node.

**Fix.** That release does store the tokens of its last 1,024 changes. A suspension and its receipt now have tagged tokens (`SuspensionTokens`), and a node
that loads the rights of an older release recovers the suspension from them. That includes a catalog snapshot of an older controller.

Repeating `SuspendRights` at the raise of the format was rejected without being built: the node would accept the rights until the last upgrade,
and the record could follow a confirmation.

**Still open.** After 1,024 changes of rights under 0.3.0 the tokens are gone. The node then misses the suspension, or, if the metadata log still
records the restore, needs a second `access confirm`. Nothing else of 0.3.0's state can hold a mark without being a right.

**Test.** `AccessPolicyTest.recoversUnconfirmedSuspensionFromImageOfOlderRelease`, and `expectedToFailRecoversRestoreAfter1024ChangesUnderOlderRelease` for the rest.
