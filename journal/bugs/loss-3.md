# loss-3: cleanup deleted on stale grounds

**Found by** the stress tester and the tester of suspects (models).

**How it showed.** A coordinator that woke from a pause trimmed by a retention of 20 s, which had since become 7 days. A trim also took the log of
a partition whose snapshot was known to be damaged, before its indexer had taken its hold back.

**Cause.** `Trim` was checked against the consumers where it committed, and against nothing else.

**Fix.** `Trim` names the retention that it went by, and is refused if the cluster's is longer. It skips each shard of a partition whose snapshot is marked as damaged
(`SnapshotPointers` reads the mark).

## Every command that deletes or gives up a copy

| Command | Its grounds | Where it commits |
|---|---|---|
| `Trim` | Consumers, retention, snapshots | Consumers were checked. The other two now are |
| `Rearrange` | Indexers' reports that another copy can stand in | The layout's version was checked. It now drops no replica, and cuts over to no partition, whose snapshot is damaged |
| `Relocate` | The holders that stay are whole | The old holders were checked. It now drops none if one that stays has been declared lost |
| `AdoptCopy`, `StartDrain`, `Dismiss`, `LetGo` | Drains, and who holds what | See [loss-4](loss-4.md) |
| `EndDrain` | The backend is empty | It names its drain, and deletes nothing. Unchanged |
| `Judge`, for a writer, indexer or coordinator that leaves | Its work has moved | It deletes nothing. Unchanged |
| `Pass`, `Unsubscribe` | One registration | Checked by its generation. Unchanged |
| `Extend`, `Announce`, `Assign`, `BeginCopy`, which make orphans | An epoch, or a copy's number | Checked. Unchanged |
| `Put`, for a snapshot's pointer or a watermark | The version read | Checked. Unchanged |

**Wrong guess.** I first meant the mark to rewind every indexer's hold in the same commit. Reading the mark is less, and also covers marks that are stored already.

**Test.** `StaleGroundsTest`. Each of its tests fails with its check taken out.

**Cost.** A trim decodes one pointer for each partition; not measured. A replica's move waits while its snapshot is damaged, as the coordinator already meant it to.

## The emptied indexer

The case of the damaged snapshot still lost the partition in one run of three. **Traced** on real processes, by pausing the indexer as its warning appears: the metadata's file had no mark,
and the hold still stood where the run before had left it. The log was unprotected from the loss of the files until the mark, so a trim while the indexer was simply down lost the partition too.

| From | To | What keeps the log now |
|---|---|---|
| The last running replica is judged down | One is up | `Trim` skips its shards |
| A new run joins | Its copy is open | `Join` puts its hold back to the head, in the same commit |
| A running indexer closes a copy | It is open again | It takes its hold back within a tick, and `Recovery` fetches nothing before that has committed |

A rewind now gives the hold a new generation; a pass that was still on its way could undo it.

**Tests.** `EmptiedIndexerTest`, and three more in `StaleGroundsTest`. `SnapshotsTest` proved that cleanup had run by reading the hold just after a restart; it now reads what its log has dropped.

**Cost,** unmeasured. While a partition has no running replica, or one that is opening, its expired segments stay, and that indexer's `lag` counts from the head.

**Left.** The loss of files counts from when it can be known: the node is judged down within a second, or a running one reads them. A trim within that gap, beside a snapshot that is damaged unnoticed,
is the same as losing both copies just after it. So is a holder that returns empty just before a `Relocate` or `Rearrange` commits. The random simulator does not change the retention.
That rest takes the loss of every copy, which is beyond the faults that are survived.
