# wrong-20: a node that was removed before it first joined comes back

**Found by** this round's tester of the core, a model.

**How it showed.** A broker's machine was down at the cluster's first start. It was removed, booted later, and joined under the removed name.

**Cause.** A name is kept from returning by its row among the members, and this one had none. So it looked like a new node.

**Fix.** The removal writes that row, as lost. The node then stops at its start, and says why.

**Test.** `ClusterStateTest.aNodeThatIsRemovedBeforeItFirstJoinsStaysOut`.

**Cost.** One row. **Left.** Names that earlier releases removed in this way left no trace.
