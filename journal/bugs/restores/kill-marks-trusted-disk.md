# A kill marked a trusted disk as rolled back

**Found by** a model-run review of the activation. A node was killed while its trusted disk became active, and then counted as faulty.

**Cause.** The hard state lost its fault before the witness lost the evidence of the erased disk.

**Fix.** The witness becomes unproven first. The hard state keeps the fault until its flush, and the trust is committed by then.

**Cost.** None.

**Test.** `LostMajorityTest.keepsTrustedDiskUnmarkedWhenKilledDuringActivation`.
