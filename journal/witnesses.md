# Witnesses of a shard's end

When every copy of a shard's last writes was gone, a takeover gave their positions again ([loss-20](bugs/loss-20.md), [loss-8](bugs/loss-8.md)). Disks that hold no copy now sync the position before the release.
[The manual](../docs/internals/virtual-log.md#witnesses) has the rules. The writer does it, above the backends, so one mechanism serves both.

## Options

Only the last was built. The others were judged on paper, and the first by the model too.

| Option | Verdict |
|---|---|
| Tell the witness while the copies sync | It costs no time, but a power loss can leave a note of a write that no disk has, and the shard then needs an operator (`WITHOUT_COPIES_FIRST`) |
| The third broker as the witness | It is dead in the very case that matters |
| A commit of the metadata for each round | Writes must go on without it |
| The writer's disk alone | A takeover mostly means that the writer is dead |
| The first two nodes to answer | A takeover cannot wait for dead nodes, so it might hear neither. It always hears most members |
| Always demand two disks | A writer and two brokers would no longer be enough for writes |
| Most members and the writer, with stand-ins | Taken |

The recorded tails stay. The archive of the brokers' log reads them, and they outlast nodes that are replaced one by one under an idle shard.

## Cost

An acknowledgement waits for one more round trip and sync, and for the round under way. Each member and writer makes one small sync for each round, shared among writers.
A member or a writer's disk that stalls costs 20 ms. If no second witness is left, the first write waits 200 ms, and so does each after a lull of 2 s.
A takeover waits up to 100 ms for silent nodes. If its tail comes from disks or a bucket, it needs most members, and waits 400 ms if two nodes are up but do not answer.

One `bench` run each, of 9b8eb562 and of this change: 16 shards, one writer, no indexer, 1,000 writes of 500 bytes a second in batches of five, seconds 10 to 25.
All ran on four cores and one disk of a machine whose load was 25 to 43 on 32 cores, and the later build has other fixes too. So the figures are rough. Peak rates were not measured.

| Acknowledgement, ms | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| Brokers | 3.2 | 5.6 | 10.1 | 19.1 |
| Objects, on a local store | 19.6 | 22.5 | 38.6 | 41.1 |

`peak-brokers.json` had a p99 of 11.9 ms against its limit of 12, so expect it to miss that now.

## What went wrong on the way

- A takeover gave nodes that were judged down 100 ms to answer, and a lost zone then cost 1.08 s in `StallTest`. They now get 20 ms, and are also asked before the seal.
- It also waited without limit for two nodes that were up and silent, so a cut link between two zones held the shard (`CutLinkTest`, seed 32). Such nodes now count as down after 400 ms.
- A member that never answered was sent every note, since no round lasted long enough to find it silent. And a silence from long ago let the next write go with one witness. Both were found by reading, and `WitnessTest` has them.
- Three simulated tests depended on a draw that the new messages changed: which gateway takes a write in `CutLinkTest`, and the one seed of hang-13's two tests.

## Getting out of the wait

Bring the data back; or declare both brokers lost, if the third has run throughout; or run `recover --accept-loss`. That took two runs at first ([wrong-533](bugs/wrong-533.md)).

Testers found two more things. Stand-ins need lasting disks ([loss-511](bugs/loss-511.md)). And while every disk but the brokers' is full, no write is acknowledged.

## Quorums

Up to 0.7.0 any one node could be a write's only witness, so a takeover that missed one node could miss the write. One dead zone must hold nothing, and no takeover may wait for all nodes. Only the last option was built; the others were judged on paper.

| Option | Verdict |
|---|---|
| The takeover waits for every node that may be a witness | The death of one host with a writer and a service would need an operator |
| The same, but only on restarted brokers | Each power loss would wait for the last writer, and an emptied writer would still lose the write |
| Record stand-ins before they are used | They are used just when the metadata does not answer |
| Leave a gap when in doubt | Nearly always nothing is lost, and a gap costs every reader a 410 and ends named producers |
| **The writer needs a quorum that no single fault can silence, and the takeover waits while it misses a whole one** | Taken. Both ask `WitnessQuorums` |

Three first forms were wrong.

- Any two of a writer, most members and stand-ins made a quorum, with members counting twice. Then a plain `recover` waited for one paused indexer (`LostDeletionTest`).
- `recover` asked for `--accept-loss` whenever the members' disks and a writer's were gone. That put a gap into a fault that is survived, so `--lost` now does too.
- A new disk was to count as emptied for a fixed time. A power loss just after a cluster's first start would then have held its shards, so a node that the cluster has never had lacks nothing.

Five seconds of an owner that is up stand for its tail being recorded. That is a timer, and the only one here.

## A witness that comes late

A takeover does not wait for nodes that are declared lost, or for fewer than a quorum. So the only witness of a lost write may return after its position has been given again. That was ignored.
Each witness now compares its notes with the chains once a second (`NoteAudit`). A note beyond the next owner's first position is recorded as `LostWrites`.

**Why no alarm is false.** A note follows the backend's confirmation, and every takeover keeps all that was confirmed, acknowledged or not. What it may cut off was never confirmed, and so never noted.
An accepted loss leaves a gap, and the next owner starts beyond every note. `late-witness.pml` checks both, and every seed of the simulator fails on a report.
A report does mean lost copies, but the witness cannot know whether the acknowledgement went out. So it says "may have been".

| Option | Verdict |
|---|---|
| Record a `Shortfall` | It lapses once the shard is open, and makes `recover` refuse for writes that cannot return |
| The owner asks the silent witnesses again | It forgets whom to ask at the next takeover, and misses a deposed writer's late note |
| Stop the shard | Its positions have been given again already, so nothing is saved |
| Let the report lapse with the retention | Health would be yellow for that long with no way out, or green before anyone had looked |
| **The witness reports, and an operator accepts** | Taken. It costs a command, `accept-loss` |

Two things would have hidden the evidence. A later epoch's note replaced the earlier one, so the files now keep both until the audit has settled it, in the same format.
And cleanup takes the segments that show where an owner began, so a trim keeps those starts while a witness is down (`EpochStarts`).

A witness misses a loss only past these bounds: 4,096 later starts of any shards trimmed during its absence, or notes of nine further epochs while it hears no metadata.
A write pays one comparison of epochs on each witness; not measured.
