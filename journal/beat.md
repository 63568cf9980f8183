# The beat, the overlap and idle timers

## The problem

Each stage of a write began again as soon as it could, so rounds cost more than writes. At 50,000 writes a second, writers, brokers and members took 5.3 cores against a roofline of about 1.2, with 10,000 syncs and 91,000 context switches a second.
An idle cluster took 2.0 cores. [The manual](../docs/internals/virtual-log.md#the-beat) has the rules that came of this.

Unless a figure says otherwise, it is from five cores of a machine whose load was 65 to 90 on 32. A lone write and sync took 0.5 ms there, and 0.25 ms of processor time. Cores leave out the compilers. Waits on that machine say little.

## All together

`log-path.json` with one writer, 85 shards, 60,000 writes a second and the archive off. 3c47cb81 and "Search the model of the overlap with the others" ran in turn. The later one has other work too.

| | Before | After |
|---|---|---|
| Cores of all nodes | 2.46, 2.62, 2.51 | 1.90, 1.73, 1.95 |
| The writer's loop, µs a write | 9.3, 9.1, 9.1 | 7.9, 7.1, 7.9 |
| Brokers' loops, journals and receipts, cores | 0.97, 1.09, 1.02 | 0.70, 0.64, 0.73 |
| Members' loops and witnesses | 0.58, 0.65, 0.62 | 0.44, 0.40, 0.45 |
| p50, ms | 15.0, 10.7, 12.6 | 9.0, 7.5, 9.1 |
| p99, ms | 58, 35, 45 | 43, 36, 42 |

A caller at 100 writes a second had a p50 of 4.9, 8.8 and 27 ms before, and 6.8, 23 and 8.0 after. That is noise, so only `BeatTest` shows that a lone caller meets no beat.

**The goals were missed.** On 32 quiet cores, with the beat and the kept files alone, one run of `log-path.json` had a p99 of 25 ms on 7.2 cores with compilers, against goals of 15 and 5. The writers' loops took 5.3 µs a write, against 2.
In `storefront-half.json` they took 2.1 cores, the brokers 1.3 and the members 0.9, against 1.0, 0.8 and 0.3. That is no less than before, though the earlier runs collapsed and left work undone.

## The beat

Prototypes at fe1dcc8e, on 11 cores at 50,000 writes a second, chose the period and the alignment.

| Option | Cores of writers, brokers and members | p50, ms |
|---|---|---|
| No beat | 5.2, 5.5, 5.3 | 6.8, 6.3, 7.0 |
| 2 ms | 4.0, 3.9 | 6.3, and 13.8 on a starved host |
| 4 ms, each writer in its own phase | 4.0, 3.8 | 8.8, 6.5 |
| **4 ms by the wall clock, and a linger of 0.4 ms** | 3.0, 3.0 | 7.7, 7.7 |

As built, with the kept files, five writers at 12,000 writes a second took 2.59 cores in place of 2.81 without the linger, and 2.40 with it. That is one run each, on cores so full that rounds were already large.

The prototype took any recent round for load, so a lone caller met the beat. Now a request counts only if the one before it is unanswered.
Counting appends alone was a wrong guess: it gained nothing (2.75 cores against 2.57, one run), probably because one client joins many callers into few appends. So an append counts by its size too.

**What it costs.** A crowded write waits 2 ms more on average. A few callers that each wait for their answer can be held to about 750 small appends a second on a writer.
A half beat under heavy load might be needed for a median of 5 ms. It was not built, since this machine could not have judged it.

## Notes and receipts

Each sync opened its file twice, once to see whether a data file had taken its name. That was 28% of a witness's worker and 33% of the receipts'. `KeptFile` compares the name's inode and size before every write instead, so a deleted file is noticed as soon as before.
The prototype looked only every 64 writes, and would have confirmed notes to a deleted file.

Notes now hold each epoch's start ([wrong-1191](bugs/wrong-1191.md)), which doubles them and the witness's file, to 32 bytes a shard. Every sync still writes all shards' ends.

One witness, with 40 writers that each send 26 of 1,024 shards 250 times a second over real sockets:

| | Its loop is busy | µs a note |
|---|---|---|
| Before, out of phase | 44, 45, 48% | 53, 45, 48 |
| Compact, in an array, on the beat | 27, 28, 25% | 28, 31, 25 |

**A loop of its own for a member's witness was not built.** It needs a second port on every member, or connections that change loops after their handshake. With heartbeats and reads beside those 27%, a member at full size may still need it.

## The overlap

With bare notes, one round is impossible: a power loss can leave the notes and no block, which looks just like two old disks. Syncing the receipts and the notes together is the cheapest design that makes no survived set of faults a silent loss.
Its prototype gained 2.3 ms of 12.3 at 1 ms a sync, and nothing on a fast disk, where it only adds three messages to a round. So a broker answers early only while its receipts take over 1 ms. The gain was not measured again.

- The prototype called a stored block durable, so a broker whose receipts hung would have looked sound. Here "durable" keeps its meaning, and only the witnesses hear sooner, and only while no link is under way.
- A cut must not end below a note, or the next takeover would wait for ever. What lacks its receipts there is released by the link, which records the end. `overlap.pml` fails without that, and without either other guard.
- "Tell witnesses while slow receipts are being synced" timed the commit alone. A busy loop then looked like a slow disk, and `BrokerOverloadTest` showed goodput falling. The next commit also compares it with the wait for the loop.
- A note can now name a write that has no receipts. If one copy rots and the other is silent, the shard waits for a write that was never acknowledged.

310 fresh seeds passed with the early answer forced on from 0.15 ms.

## Idle timers

An idle node's time went to waking up with cold caches, and a quarter of a member's to decoding messages, mostly heartbeats by name. Periodic tasks now drift onto one grid (`EventLoop.pauseNs`), and heartbeats are compact.
With four writers, two object logs and no indexers, that took 1.00 cores to 0.66, and 3,800 wake-ups a second to 3,000, in one run each. The two changes were not measured apart. Knocks were answered, and no longer refused, only afterwards.

Firing on the nominal multiples would cut some pauses short, and a tick that asks whether a period has passed would then skip a turn. So every period is stretched by a 32nd, and no pause is shorter than before.
Silences are measured by the clock and are unchanged. Two limits count ticks, and at first grew by up to 3%: the leader's 400 ms for a writer that answers no probe, and the 8 s before a slow disk is reported. Their timers now keep off the grid (`Loop.everyExactly`). The grid is the monotonic clock's, so nodes on different machines do not send their heartbeats together.

## What a tester tried

A model ran these once each on real processes, under a load of appends, and compared the log with the acknowledgements. Nothing was lost or doubled.

| Change | Tried |
|---|---|
| The overlap | Brokers' syncs took 10 ms, and then their receipts hung and were dropped. A member's notes were 1 to 6 writes ahead of the acknowledged, so it was reached. All nodes were killed before or after the cut, and one disk returned empty or old. Also rolls, switches, and killed or paused writers beside hung receipts |
| The same, with real power losses | `testing/promises/run.py power` with 10 ms added to each sync: three losses, and two emptied brokers. It failed only its limits on time: seven answers were up to 0.85 s late, while 18 nodes starved on five cores |
| Kept files | Notes were deleted, replaced, emptied and swapped, and the files had every acknowledged position 0.35 s later. Deleted receipts left their mark. Receipts and notes that swapped names with data files cost nothing |
| Notes of 0.6.0 | Only they knew of the last write, and all brokers returned old. The shard waited and named the note, and went on with the latest disks |

Of 16 older cases of damaged and limping disks, 14 passed. Two never reached their fault, since they no longer find their writes' bytes in the objects. The epoch's start in a rebuild and the paced prefetch were only read. Whether these loads met the beat was not checked. A lost zone's takeover has grown slower for [another reason](bugs/hang-1320.md).

## Fewer rounds

At 10,000 writes a second each, a writer's loop took 700 µs a round, and the profile was flat: 31% system calls, about 25% messages, 13% work for each block, and 6% the producers' tables. So only fewer rounds, messages and syncs could help.

| Change | Why |
|---|---|
| **Clients on the beat.** A crowded client sends a quarter of a period early, or once it has 32 entries for each writer | It sent every millisecond, and the writer then held the entries anyway. Larger bursts would miss the beat |
| **A slow beat** of 8 ms, while rounds take over 8 ms | It adds about 3 ms where they take 11 or more, and halves the rounds. On objects it is always on |
| **A sync waits for as many messages as the last two bursts had,** 1 ms at most | The fixed 0.4 ms never came on with three writers, and witnesses synced twice a beat |

Three writers, 128 shards and 30,000 retail writes a second ran on five shared cores, with the archive off. Other work on the machine changed from run to run, so the waits say little.

| Cores | Before | The first two | All three |
|---|---|---|---|
| Writers' loops | 0.52, 0.54, 0.51 | 0.49, 0.51 | 0.48, 0.46, 0.50 |
| The clients' loops | 0.17, 0.17, 0.17 | 0.14, 0.15 | 0.14, 0.14, 0.15 |
| Brokers' journals and receipts | 0.34, 0.29, 0.22 | 0.31, 0.31 | 0.24, 0.22, 0.24 |
| Members' syncs of notes | 0.17, 0.15, 0.11 | 0.16, 0.16 | 0.11, 0.10, 0.11 |
| p50, ms | 9.3, 14.5, 21 | 4.8, 6.9 | 9.2, 12.9, 8.9 |
| p99, ms | 36, 47, 225 | 26, 32 | 36, 53, 41 |

The first two were not measured apart. In the last run before, a slow disk had merged the syncs by itself.
On 32 cores, with other changes too, `storefront-half.json` went from 2.2 cores to 1.75 in the writers' loops, from 1.3 to 1.0 in the brokers, and from 0.85 to 0.8 in the metadata. Its quiet periods had a p99 of 25 to 33 ms, against 23 to 30. So the slow beat may cost 2 to 3 ms there; it was not run alone.
At 100,000 writes a second on one writer nothing changed: 4.0 and 4.1 µs a write.

- The first version let a lone write after a crowd wait for the beat, which `SendWindowTest` caught. Two requests in a row that find nothing under way now end the crowd at once.
- Direct and `O_DSYNC` writes of a witness's file took 76 to 85 µs of processor time, against 89 to 104. That was not worth a second kind of file.
- An idle cluster of `storefront.json`'s shape, without indexers, took 0.74 and 0.64 cores in its second minute, of which compilers had 0.19 and 0.13.

## What is left

A writer's profile is flat. System calls take a fifth, and most of the rest is a miss in the cache for each object that an entry or a block touches: the producer's receipts (12%), the queue, and three brokers' marks.
Flat tables were not built: at 100,000 writes a second the producers' tables are 13% of the loop, so they could bring 4.1 µs only to 3.6. Sending is 16% and copying about 20%. A round still costs something for each shard that has a write in it. Under a short retention, the commits of rolls are a large part of the members' time.
