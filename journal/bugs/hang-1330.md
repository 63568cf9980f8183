# hang-1330: a node that missed the replacement of every member never returned

**Fixed** in 0.7.0, and in no release before it. **Found by** the simulator in 2 of 60 seeds, and then on real processes by a tester, a model.

**How it showed.** A broker was paused while `add metadata` and `remove` replaced all three members. It stayed down when it woke, until it was restarted on a corrected file. A coordinator that had missed only two changes returned.

**Cause.** A node asked only the members that it knew. The first answer was a line in the manual, to keep a removed member running, and an operator in the simulator who did so. But a removed member may be dead, it exits if it restarts, and a local cluster's `remove` stops it.

**Fix.** Once the members have been changed, the leader names the voters to each node that is not up, every second (`Herald`). The simulator's operator turns removed members off at once again. A node that has also moved to another address still needs a corrected list.

**Test.** `SeatingTest.aNodeWhoseMembersAreAllTurnedOffIsFoundByTheNewOnes`, and the seeds from 1,500,000,000 on. With the fix, 60 of them passed. Without it, 1,500,000,150 did not converge.
