# test-1: `wait` said green before an added indexer had its replica

**Found by** CI on 12 busy cores: `EndToEndTest.partitionsAndReplicasChangeUnderLoad` saw two replicas, not three, after `add indexer` and `wait`.

**Cause.** `add` returned when the node's port was open. A node listens before it joins, and until it joins the cluster does not expect it. On busy
cores that gap passed the three green seconds of `wait`. This comes from reading; the original failure was not reproduced on demand.

**Wrong guess.** That health missed an indexer with no replica. `LayoutViews.newcomer` already turns it yellow, from the moment of the join.

**Fix.** `LocalCluster.add` returns once `status` lists the node, and fails if the node stops or five minutes pass. A node that is started by hand on another
machine is unknown until it joins, and no command can wait for it; the manual says so.

**Test.** `EndToEndTest.addReturnsOnlyWhenTheClusterKnowsTheNode` keeps the metadata down while the node listens. The first test is unchanged.

**Cost.** `add` takes a moment longer, and fails on a cluster whose metadata is down.
