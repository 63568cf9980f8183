# Reads without the metadata

**The problem.** Every get and search asked the metadata's leader whether it had missed a refresh, a swap, a deletion or a takeover. So one member down while another restarted stopped the storefront, although no such change could commit.
A node cannot tell that from a partition with a busy majority on its far side, and no clock may carry safety.

**The choice.** A read need only reflect what some client could know of, and clients hear only from writers and indexers. So the newest of all their states will do. It costs nothing while the leader answers, has no change of unknown outcome,
and confirms tails too, so gets and `max_staleness=0` go on.

| Option | Verdict |
|---|---|
| Leases | A paused or skewed clock gives a wrong answer |
| Ask the member that is left | It cannot know that the other two are not committing |
| Announce each change to a quorum before it commits | Not built. It survives a dead node beside the outage. But every refresh and swap then needs that quorum as well as the metadata, a change whose outcome nobody knows blocks its indexes, and takeovers would have to be announced too, or gets and replicas' lag stay unconfirmed |
| Ask all, but skip those that the metadata has as down | Unsound: with `WITHOUT_ASKING_ALL`, Spin finds the skipped node answering from a later state. It could be mended by keeping a node that was down from acting until another has seen its return, which puts a wait into every recovery from a pause |
| Ask all (chosen) | One node that is away, or restarts, ends it. Searches that give `max_staleness` then go by the last confirmed state, and count its age |

## What the model demands

`testing/model/outage.pml` has three nodes, of which one is added, and six versions. Spin breaks it with any of these taken out.

| Guard | Without it |
|---|---|
| A node answers only once it has joined in this run | It has forgotten what it showed a client before |
| The list is the same after the round as before | The newer state names a node that was not asked |
| A new node is listed as down until an older one has seen it | The old nodes, cut off together, agree on a state that the new one has left behind |
| A gateway that has not joined first waits for such a node too | The same, through a process that is on no list: one that starts, or was removed |

**The price** is the third guard's wait. A node that is added, or has a new address, while no other writer or indexer answers, joins only when one does or all are declared lost.
That declaration is then taken at its word: nodes that still run, cut off together, go on answering from their old state.

**Cost in an outage.** A round is one message to each node. Rounds are 0.5 ms apart for each node, so a read waits up to 25 ms more among 50. That size has not been run.

**Tests.** `ReadsWithoutMetadataTest`, `ModelTest`.
