# A new controller forgot a rack's outage

**Found by** reading the controller, and reproduced in the simulator: the last node of a returning rack counted as failed at once.

**Fix.** The catalog entry of a returning node carries the time of its rack's last outage, and a new controller starts from those.

**Test.** `RedundancyTest.newControllerGivesTheLastNodeOfAReturningRackItsRepairDelay`.
