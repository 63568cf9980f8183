# What followers do for themselves

## The problem

Every copy of a partition inverted all new text and merged for itself, and read every batch from its writer. With 15 copies that is 15 times the dearest work, and
two thirds of the log's bytes cross a zone for each copy. Three things had to be chosen: who builds segments, whether followers read the log or their leader's decided
changes, and where they read the log from.

All figures are from one machine with a load average of 65 to 95 on 32 cores, one run each, of the retail catalog with `storefront.json`'s mix. CPU is by thread, in
cores, over the last 22 s, without the compilers. Latencies from such a machine say little.

## Inverting once in a zone (d8657cf4)

Three copies of 100,000 products, 8,000 writes a second:

| | Each copy for itself | A leader and two followers |
|---|---|---|
| Cores of each copy | 0.88, 0.82, 0.83 | 0.86, **0.35, 0.36** |
| Text is searchable, worst second's p99 | 390 ms | 540 ms |
| Segments to each follower | | 5.3 MB/s, for 4 to 5 MB/s of log |

The first column was an accident: a local cluster has three zones by default, so each copy led its own.

We chose no election and no lease. A lease in the metadata would make a frozen leader cost at least the failure detector's 700 ms, which is most of the second that
text has, and nothing needs a single leader. Neither was built. Instead copies say how fit they are, and a leader that is late deposes itself. We first planned that
followers would judge their leader's lateness. But when the whole machine is slow they would then all invert, which makes it slower.

## The log, or a stream of changes (0817e25c, taken out in 42e99509)

The stream had an entry for each position: a document's new skeleton, a source that needs no check, or the record itself. So a follower could go back to the log anywhere.
New text has to be in it, or a follower could neither answer a get nor take over. Three copies of 300,000 products, 12 writers, 25,000 writes a second, all at 0817e25c:

| | Log, from the writers | Log, relayed | Stream |
|---|---|---|---|
| A follower's apply thread | 0.42, 0.43 | 0.50, 0.47 | 0.42, 0.40 |
| A follower's loop | 0.14, 0.15 | 0.20, 0.20 | 0.13, 0.12 |
| The leader's apply thread and loop | 0.42 + 0.15 | 0.48 + 0.20 | 0.50 + 0.19 |
| The loops of all writers | 1.46 | 1.50 | 1.36 |
| Bytes to a follower, without segments | About 14 MB/s | The same | 10.3 MB/s |
| A new price is searchable, p99 | 1,022 ms | 664 ms | 507 ms |

All three runs had stalls and changes of leader, which we did not trace. The relayed run was repeated at c2070e39, at a load average of about 30: a new price took 32 ms and
text 648 ms, with one change of leader. The small load above had no change:

| 8,000 writes a second | Log | Stream |
|---|---|---|
| A follower's apply thread | 0.15, 0.15 | 0.11, 0.12 |
| The leader's apply thread and loop | 0.15 + 0.09 | 0.17 + 0.15 |
| A new price is searchable, p99 | 50 ms | 31 ms |

**The log stays.** Prototypes had a stream make a follower's write four times cheaper. Here it saved between nothing and a quarter of the apply thread, and the leader,
which is the busiest copy, paid some of that back. A profile of a follower says why. Patching and checking JSON, which a stream spares it, is about a third of the thread. The
rest is finding the document, changing columns and publishing views. And half of the upserts' bytes are new text, while a skeleton is several times the size of the `set` that made it. A
stream of ready column values, by document number, would save more, but only while both copies have the same segments. It was not built. Any stream also makes prices and gets
wait for the leader, and lets a leader's bug reach every copy, where digests could no longer find it.

## Relays (72bbb8a1)

A copy relays its share of the writers to the other copies in its zone. We considered the leader as the only relay, but at full size it would send the log four times on top of its segments.

With three copies the relay cost each 0.05 cores, and the writers' saving was lost in the noise. It stays for what three copies cannot show. By count, not by measurement: at 8 by 15, each
of 40 writers would answer some 7,500 polls and send 78 MB a second from the loop that acknowledges writes, and with relays a fifth of that. A fifth as many bytes cross zones.

## What the runs found

- **Followers merged after all,** at up to 0.6 cores. A follower may merge when it has twice its leader's bytes, and it has while a large merge is being installed. And a copy
  that led for 4 s began the large merge that the last leader had under way. Both were mended in c2070e39. After it, with two copies at 20,000 writes a second, the follower took 0.67
  cores against 1.76 and merged nothing. A new price was searchable in 33 ms, and text in 556 ms.
- **A new copy served too early.** It counted as caught up once it had the writes from before its start, however far the log had gone on. `LagTest` has it 10 s behind (5934eafd).
- A load at full speed makes every leader late, so each copy leads once before all are slow. In the small run each follower inverted about 30,000 of the 100,000 products.

## A leader fails

Three copies, 6,000 writes a second, at e7fda1a0. No query failed, and every promise held.

| The leader is | Text, worst second's p99 | A new price, p99 | Queries, worst second's p99 |
|---|---|---|---|
| Well | 360 ms | 19 ms | 25 ms |
| Frozen for 5 s | 495 ms | 29 ms | 33 ms |
| Killed, and back in 2 s with an empty disk | 898 ms | 133 ms | 131 ms |

## Snapshots

400,000 products, 8,000 writes a second, a retention of 60 s, at 0817e25c: about the ratio of writes to documents of a full-size partition. The first snapshot was 599 MB, and the next three
were 147, 119 and 213 MB, for about 250 MB of writes each: **0.68 bytes for each byte.** `bench` reported 1.03, since the first snapshot, of the preload, fell within the load.

That did not repeat. At e7fda1a0 the first was 645 MB and the next three 686, 143 and 141: **1.2 bytes for each byte,** and 1.53 by `bench`. The second sent the whole partition again, presumably
after one merge of all that the preload had left. How often that happens over hours is not measured, so under 1 is shown only between such merges.

Only copies of one zone share segments, so a successor in another zone still uploads everything once. Sharing through the bucket would end that, and was not tried.

## Tests seen to fail

With each of these taken out in turn, or several that do not meet, its test in `FollowingTest`, `LagTest`, `LeadersTest` or `UploadersTest` failed: the check of transferred files, the thread for fresh
segments, turns counted by leader, a leader's calling itself slow, a follower's own inverting, passing on a search's wait, starting from a peer with old files, keeping those until the new ones are whole,
the memory of the last lag, spreading over machines, and a successor from the same zone. The limits on merges in c2070e39 have no such test.
