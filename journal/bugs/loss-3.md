# loss-3: cleanup deleted on stale grounds

**Open in part;** the end says which.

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

**Left.** Damage counts from the commit of its mark. A holder that returns with an empty disk just before a `Relocate` or `Rearrange` commits is not noticed; that is the same as losing
its disk just after. The random simulator does not change the retention.

**The case of the damaged snapshot failed once in three runs after the fix:** the log was trimmed, and the partition was lost. It pauses the indexer 20 ms after its warning. Probably the mark had not left the indexer
by then; that was not traced. An indexer that has no files should hold the log from its head before it downloads. That was not tried; `EmptiedIndexerTest` is expected to fail.
