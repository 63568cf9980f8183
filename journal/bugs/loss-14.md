# loss-14: a node that started while a host was down took one wrong clock's time

**Found by** the tester of the core, a model, with three hosts. One was down, one was two hours off, and a writer or a coordinator restarted. Cleanup deleted a write that was 9 s old, under a retention of an hour.

**Cause.** Two sources on each of two hosts made four votes, and a new process had no last median to break the tie. It took the lower, or the host with more processes, and kept that.

**Fix.** For its first time a node gives each host one vote. Between two hosts that differ, it takes the time of the nodes that were running before, which `ReadClock` now carries. If there are none, it waits for a third host.

**Wrong guess.** That the earlier of two clocks expires nothing. A writer dates a segment's end with it, and a coordinator with the right time then finds that end old.

**Test.** `ClusterClockTest.aNodeThatReachesTwoHostsNeverTakesTheWrongOnesTime`.

**The fix's own bugs.** A new tester found that hosts whose nodes had been removed still counted, so a cluster that had shrunk to one host never learned the time after a restart. They no longer do: `hostsWhoseNodesAreGoneForGoodAreNotWaitedFor`.
The same tester moved a node to the host with the wrong clock. The state still had it on its old host, so that clock voted twice. A node's own clock now has no vote in its first time.

Another tester then declared a dead third host's nodes lost. With two hosts left the limit of two sources fell away, and the wrong host's three votes moved every running node.
The limit now holds from two hosts on, and a new node there takes the running nodes' time too (`neitherOfTwoMachinesHasAMajorityOfTheSources`, `aNodeKeepsToTheOthersTimeOnceTheThirdHostIsLost`). If all nodes of two hosts restart, nothing can tell which clock is right.

**Cost.** After a restart of every running node, takeovers wait until two hosts agree on the time within 5 s, or the missing hosts' nodes are declared lost. Health says that they wait for clocks.
