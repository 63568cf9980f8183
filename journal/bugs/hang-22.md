# hang-22: a restarted node was heard only by the members on its old list

**Found by** the tester of the operator's tools (a model), on real processes. The fix of [loss-6](loss-6.md) caused it.

**How it showed.** A broker restarted during a second change of metadata members. Its own list named only one of them, and the others waited for its word for ever, so there was no leader.

**Cause.** A node learned the members from the state, which needs a leader.

**Fix.** A node with no state, whose poll has failed, asks the members that it knows for their list. Having members share what they heard would have passed on testimony from before the asker's restart.

**Test.** `OldMetadataTest.aNodeWhoseListNamesOneMemberIsHeardByAll`.

**Cost.** Such a change takes about 2 s longer, and one more kind of message.
