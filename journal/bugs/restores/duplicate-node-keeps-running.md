# A duplicate that advertised the real node's address kept running

Found by an independent model-run test of the operator's tools. The two processes displaced each other's peer connections,
which caused elections.

**Cause.** Only the controller checked for duplicates, and only when the address differed.
**Fix.** A starting node asks its own advertised address, and exits if another process of its id answers.

**Test.** `IdentityTest.endsSecondProcessThatAdvertisesAddressOfRunningNode`.
