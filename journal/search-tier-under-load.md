# The search tier, run whole

**Problem.** With 24 indexers on 32 cores the new tier collapsed: text took 26 s to show, and 44 to 75% of queries were refused. On real machines, during a bulk load, each follower inverted
half as much as its leader, and the leaders changed every few seconds.

All figures are single runs on 20 cores of a machine whose other 12 were busy, at a load average of 65 to 170. The write path's own CPU varied by a half between runs, so small differences mean nothing.

## Many indexers

`many-indexers.json` at two thirds: 16 indexers in one zone, 330,000 documents, 40,000 writes and 650 queries a second, for 40 s.

| Build | Layout | Indexer cores | Text, worst second's p99 | Failed queries | Query p99 |
|---|---|---|---|---|---|
| 5ddfd840 | 2 by 8 | 16.5 | 12.7 s | 1.6% | |
| Two candidates for leader, and key hints (8a509c26) | 4 by 4 | 15.9 | 7.5 s | 2.1% | |
| Also leaner compilers, waiting for a slow leader, and notes swept apart | 4 by 4 | 12.8 | 1.2 s | None | 350 ms |
| Also all of 8b2218a6 and 24642342 | 4 by 4 | 11.9 | 0.9 s | None | 357 ms |

It no longer collapses, and it still misses the 50 ms of a query. The last run's 11.9 cores were 3.0 for applying (19 µs a write), 2.3 for the loops, 1.5 for HTTP, 1.1 for searches, 0.6 for inverting
and merging, and the compilers' 5 at first and 2 at the end. 2 by 8 was not run again with the other changes, so the width's own share is not known.

| Found | Changed |
|---|---|
| Under overload every copy led in turn, and each compiled the inverter and made its own merges | Only the first two may lead |
| Followers inverted whatever was late, which made it later | They wait while segments come, and for a slow leader that is behind them and moves on |
| One missed answer of a busy leader ended every transfer from it | Between slow copies 3 s of silence are borne |
| Merged segments were fetched by copies too far behind to install them | They are fetched when they can be installed |
| Compilers took up to 9 of 20 cores during the load | With under four cores for each indexer, three compiler threads and less inlining. The peak fell to 5.6 |
| A third of the apply lane asked segment after segment for a key | Hints, which are checked. On the retail catalog the asking fell from 22% to 4%. A new key still asks every segment, once instead of twice |
| The sweep of notes walked all pending documents, 4 to 11% of that lane | It walks the notes |
| A local cluster had three zones, so its copies shared nothing | It has one. And one zone gets a partition for each four indexers, since copies on one machine bring no cores |

The whole scenario then ran on a machine of 32 cores, three times in turn with 5dd18ee. The host kept the first old run waiting for 40 CPU-seconds, and the others for under 4.

| | Query p99, ms | Text, worst second's p99, ms | Failed queries | Indexer cores |
|---|---|---|---|---|
| 5dd18ee, whose generator ran late | Infinite, infinite, 1,362 | 28,770, 9,929, 3,242 | 21%, 2.8%, none | 26, 24, 23 |
| e6773097 | 297, 140, 241 | 1,392, 961, 1,043 | None | 20, 20, 20 |

## The storefront does not hold

`storefront.json` for 45 s without its switches, with 6 indexers in one zone. Its own rates, scaled to 20 cores, are about the first two rows'.

| Build | Writes and queries a second; products | Indexer cores | Text | Failed queries |
|---|---|---|---|---|
| 5ddfd840 | 120,000 and 3,000; 1 million | 13.8 | 16 s | 74% |
| 8a509c26, with G1 and huge pages | The same | 13.6 | 19 s | 73% |
| As the last row above | 80,000 and 2,000; 800,000 | 13.3 | 6.2 s | 23% |
| 56a2e926 | 40,000 and 1,000; 400,000 | 10.3 | 1.4 s | None, with a p99 of 234 ms |

In the third run searches took 3.7 to 4.6 cores, which is about 1.7 ms for each partition. Much of that is work for each segment, such as finding a term's postings in the cache. Inverting and merging took 3, over half of it in
Lucene's writer of terms and postings, applying 2.3, and the collector 1.2. The writers and the generator took 2.5 each.

## What failed

- **G1 instead of ZGC.** We guessed that ZGC's small pages made every miss of the cache dear. The collector's CPU fell from 2.8 cores to 1.2, but pauses reached 77 ms and the lag was no better. ZGC stays.
- **A width that follows the largest zone.** It would have changed clusters in three zones too, where a copy does bring cores.
- **A follower that is slower than its leader still inverts.** On real machines at 8b2218a6, each inverted 1.1 of a bulk load's 2.5 million documents. The likely cause is that the leader does not wait for it, so the fresh segments expire.
  Neither holding them until they are taken nor slowing the leader was built.
- **A zone that lags stops relaying.** In the same run, at 50,000 writes a second to a partition, all 30 copies fell behind and read the three brokers directly, which saturated them. A relay keeps 8 MiB, and copies
  that lag are further apart than that, so merely keeping the relay would save few reads. It was left.

## Tests

`FollowingTest` fails with any number of candidates, and if a leader in a backlog counts as stuck. The longer silence, the later fetching, the longer offers and the small tidying have no test of their own.
