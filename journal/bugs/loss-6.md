# loss-6: the metadata took an older state for the present

**Fixed.** **Found by** the operator, leads, log and stress testers (models), on real processes.

**How it showed.** Going from five members to three, or replacing one of three, beside one empty or old disk, lost half the acknowledged writes and gave their positions again.
So did a lone member's old disk, and `declare-lost` of a member that was running.

**Cause.** A new list needed only a majority of the old one. That keeps two stores from running, but a command lies on a bare majority, and one bad disk and those left out can be all of it.
A lone member has no margin at all. `declare-lost` checked liveness only when no gate took the order.

**Fix.** The nodes are witnesses. Each tells a waiting member the newest version that it has seen, and keeps that number on its disk (`SeenVersion`). No member passes its gate without a leader on a log that ends below such a version.
Where the members have no margin it must be told: by half of the nodes if it is alone, and by every node that was up if too many members were left out (`Witnesses`).
`declare-lost` is refused if any member finds the named one running on a sound disk, and lapses if it answers so later.

**The first fix was broken by a new tester.** A lone member's host came back first, with an old disk. The nodes on that same disk made up half of the witnesses, and the brokers that came later were ignored.
Only nodes on other hosts now count toward the half. A lone member also goes on listening, and returns to its gate if a node has seen a later version, or another checksum under one of its last 1,024.

**So was the second, by reading.** One host that had been down for as long as the disk was old could hold half of the nodes. Asking for two hosts left the same gap with two such hosts.
A lone member now waits for every node that was up on another host, so one sound witness there is enough (`OldMetadataTest.nodesThatStoppedWhenALoneMembersDiskWasCopiedDoNotVouchForIt`). A node that will not return can be declared lost at the gate.

**A tester's lead.** Writers, coordinators and object-log services may run on a new disk each time, and then vouched with nothing. They no longer count when they have seen nothing (`GateTest.nodesThatKeepNothingOnDiskDoNotVouchWithNothing`).
An empty broker, indexer or store still does: that is a second bad disk, and is also how each looks after the upgrade. Two tests' set-ups needed one more witness.

**Looked at too.** The gate's way through a leader needs a barrier, and so a majority of the others. Growing from three to five hears all three. Lists that go back to an earlier one are judged by every stored seat, not only the best log's.

**Wrong starts.** Requiring the dropped members' answers would have broken the manual's steps, in which they are stopped. Trusting only nodes that had run throughout would have let one writer's restart stop a change.
A separate message for the testimony shifted the simulator's random streams; it now rides on heartbeats and polls.

**Tests.** `OldMetadataTest`; `GateTest.aMemberThatRunsCannotBeDeclaredLost`, `aMemberThatWasDeclaredLostCountsAgainOnceItAnswers`, `nodesOnALoneMembersOwnHostDoNotVouchForItsDisk` and `aNodeRemembersItsVersionThroughAPowerLossButNotPastDamage`.
All but the last failed with the guards taken out. Three tests that start a lone member with no nodes now have a stand-in testify. The random simulator [changes members](../readings/moves.md) too.

**The last part, in 0.5.0.** On one machine half of the nodes still vouched, although they might have stopped when the disk was copied. We had kept that, since waiting for each lets one dead process keep a local cluster down.
That weighed a wait above a loss, and `up` starts every node anyway. A lone member now waits for every node that is not declared lost. The rules about hosts are gone, and [eras](../eras.md) replace the checksums and the late hearing.
`GateTest.nodesOfItsOwnHostThatStoppedLongAgoDoNotVouchForALoneMembersDisk` failed before, and passes.

**Cost.** A lone member waits for a dead node until it starts or is declared lost. A change of members waits for a node that stopped with them, until it starts or a dropped member is declared lost.
Each node syncs `seen-version` once a second while the metadata changes, or up to 20 times under a lone member; the effect on speed was not measured.

**Beyond it.** The file lags by that gap, so a disk that is older by less, with every node killed within it, has no witness. That is the rest of [loss-25](loss-25.md), as is a backup of the whole cluster.
