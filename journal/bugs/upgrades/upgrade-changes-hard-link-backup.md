# The upgrade changed a backup of hard links

Found by two independent model-run tests. Release 0.1.0 refused the backup, which is the only way back.

**Cause.** Marking a directory with the new format overwrote `identity` in place.

**Fix.** A linked `identity` is replaced by a copy first, as the hard state is.

**Test.** `DataDirectoryTest.marksNoOtherHardLinkOfADirectoryOfFormat1`, seen to fail.
