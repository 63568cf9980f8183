# crash-4: ordinary changes filled an indexer's heap

**Open in part;** the end says which.

**Found by** the testers of stress, review and records, which are models.

| What filled the heap | Fix |
|---|---|
| Changing columns, their new terms, and the old values that a merge's view holds | They count toward the budget of changed rows. Without room, a change indexes its document again |
| One write that loads many columns | Room is checked before each, and before any value changes |
| A batch's words, and multi-fields | `BatchCost` estimates them, and a refresh ends when they are too many |
| A join, or a checkpoint of a larger heap | `RestoredRows` indexes again what does not fit. Parents and their child share one budget |
| A split, or one more copy, beside many fields. A tester found it against this fix | The coordinator begins no change whose fields do not fit, and an indexer waits before it opens such files. Tests: `ReplicaMoverTest`, `FieldMemoryTest` |
| A full disk | The scrubber's timer kept each closed replica for minutes. It lets go |
| Budgets that added up to two heaps, and the gateway's to another | Each keeps its limit, and all share a `HeapPool` of two thirds of the heap. Caches shrink, requests get 429, applying waits, and changes make way for fields |

No wait is for memory that only the waiter could free: every user has a floor, merges wait only for other jobs, and a refresh that does not fit runs alone.

**Wrong guesses.** Having writes wait until a merge frees the columns: the next few load them again, so a large catalog would stall. A pool of three quarters: the serial collector's old generation is two thirds,
and it took a third of the node's time. Compacting fields only when a batch is refused: 60,000 fields then stayed at 166,000 copies, and squeezed all else.

**Tests.** `IndexerMemoryTest` replaces the test that added up the limits, which still overlap by design; it adds up what cannot give way, and what is held under every kind of load. `StoreMemoryTest`, and six more seeds of `StoreModelTest`.
The scrubber has no test but the case with the full disk.

**On real processes.** One indexer took changes of every price and keyword, a backlog of dense text, wide indexes, large pages, facets and large bulks at once. Before, it ran out of heap at 512 MB.
With the fix it lived, and caught up, at 512 MB (serial collector) and at 1 GB (ZGC). At 2 GB (G1) it lived in both runs, but had not caught up 500 s after the load, on four cores that builds shared. Most large requests got 429 or 503 meanwhile.

**Cost.** Changes have 30% of the heap in place of a third, and less beside many fields; past that, one costs what new text does. On a busy indexer with a small heap, large requests get 429 sooner.
Pages of the log are half as large. Speed was not measured.

## Many fields

**How it showed.** A later tester, a model, sent 2,700 small documents with 3,000 dynamic strings in each of 18 indexes to two indexers of 256 MB. One ran out of heap in about half of the runs, with no fault.

**Traced.** With the tester's serial collector the fixer had no death in nine runs. With ZGC, which larger indexers use, the first run died, and its heap dump had:

| | MB | What the budget knew of it |
|---|---|---|
| 53,000 fields in segments | 77 | All |
| A batch of 13,000 fields | 63 | 39, since a batch costs 5 KB a field and not 3 |
| Three merges of different partitions | 54 | Nothing. Room was kept for one, and only those of over 8,000 fields took turns |
| The mappings | 20 | Nothing |
| An idle indexer | 21 | Nothing |

The tester's guess, that a peer's segments took a merge's room, was not in that dump. It could happen all the same: a follower looked at its memory only after installing.

**Fix.** Every way to more fields asks `FieldMemory` first, and it counts every segment that is open, not only those that are searched.

| Way | Now |
|---|---|
| Merges and reliefs | All partitions' share the room. The widest fits once the others are done, and narrow ones fit beside it |
| A batch | It counts 5 KB a field. A node with few fields no longer takes one of any width |
| A leader's segment | An offer says how many fields it has. A copy leaves what does not fit, and builds its own while it is nearly full |
| Merged segments that are still held | They count. A full node stops offering them, and the last checkpoint no longer keeps them on the heap |
| Mappings, and the idle node | They come off the budget |
| Its own files, after a restart with a smaller heap | Fields are counted before a segment is opened. The widest stay closed, and their documents are set aside (`ClosedSegment`) |
| The warm-up | Its writer's cache took 64 MB while the real partitions opened, which a second dump showed. It has 8 |
| Decoded pages of the log | A tester saw 161,000 records on the heap during a join, one page for each shard. `Applier` keeps one page, or 8,192 records |

**Tests.** `WarmUpTest.aWarmUpHoldsLittleOfTheHeap`, and `RoundsTest.shardsThatEndRoundsEarlyDoNotAllKeepTheirDecodedPages`. In `FieldMemoryTest`, by counted bytes: `theMergesOfAllPartitionsShareTheRoomThatIsKeptForOne`, `aFollowerLeavesASegmentThatDoesNotFitWithItsLeader`, `aDocumentThatIsTooWideForTheHeapIsSetAside` and
`aRestartWithASmallerHeapSetsAsideWhatNoLongerFits`. Six more seeds of `StoreModelTest` restart with room for only some fields. `mappingsTakeOfTheRoomForFields` has the mappings' share. The checkpoint's hold has no test.

**On real processes.** Both indexers lived under that load with ZGC. One with 240,000 fields went from 2 GB to 256 MB, answered gets and a narrow index, and had every index back at 2 GB.

**Cost.** Under that load 256 MB hold 63,000 fields where they held 84,000. Large heaps lose a few percent. Near the limit merges wait for each other. Speed was not measured.

## A join in a small heap

**How it showed.** A tester's join under heavy updates ran an indexer of 256 MB out of heap once, and another's stalled. The fixer joined four partitions of 150,000 documents under 25,000 changes a second, with the serial collector.
In two runs the indexer did not die, but stalled: up to 211 MB were live, the old generation has 171, and full collections took most of its time. A dump of 189 MB had:

| | MB | In the pool |
|---|---|---|
| Changing columns of two parents and the child, mostly new keywords | 61 | Yes |
| Pending documents | 41 | Yes |
| Changed rows, and pages of the log | About 25 | Yes |
| Read buffers of about 90 segments | About 20 | No |
| The idle node | About 21 | No |

**Cause.** The pool alone was as large as the old generation, and a join under load fills it.

**Fix, in part.** The idle node comes off the pool, as it does off the fields' budget. Test: `IndexerMemoryTest.aFullPoolAndAnIdleNodeFitTheOldGenerationOfASmallHeap`, which checks only the sum.
In one run, on cores that tests shared and with 15% fewer writes, at most 188 MB were live, and full collections fell from 220 to 114. With or without it, the join was unfinished 70 s after the writes had stopped.

**Wrong guess.** That new keywords are counted too low. Each has an array of three times its length, but all of that is counted.

**Cost.** The pool is 26 MB smaller at 256 MB, and 32 MB from 320 MB up. So large requests get 429 sooner, above all beside many fields.

## Overdrafts that added up

**How it showed.** `IndexerMemoryTest.everyKindOfLoadAtOnceFitsTheHeapAndGetsDone` held 18.6 MB against its limit of 17.8 in a run of the whole suite. At a later commit it passed with 17.7, by the order of its events.

**Cause.** Merges and reliefs never waited for the pool, and a refresh that ran alone looked only at other refreshes. So their overdrafts could add up.

**Fix.** In an overdrawn pool, a merge waits for the jobs that are running, and a refresh for a merge that takes much heap. `JobTurnsTest` checks the turns.
One job can still overdraw the pool by its own size, which in the first test is a merge of 3.4 MB: it holds 17.7.

## A writer's pool, and HTTP

By reading, a writer's limits added up to 135% of its heap, and its gateway had no pool. It now has the same pool as an indexer. Tables, the cache and unsaved writes are counted and keep their own limits, since refusing them
refuses writes; requests give way. Bodies and answers of over 64 KiB now obey the pool too, past a quarter of their limit. Tests: `HttpMemoryTest`, `WriterMemoryTest.aWritersTablesTakeOfThePoolThatItsGatewayHas`. No real process was driven to that limit.

## One overdraft

**Cause.** The sum of 150% was too low. Each queue of requests let one of any size in while it was empty, whatever the pool held, and a job that ran alone did too. Packs, reads of the log by jobs and replays,
inflated bodies and HTTP connections were in no pool.

**Fixed shares were rejected, by arithmetic.** A node of 0.5.0 serves fields that take 47% of its heap, and needs 21% more to merge them. Fixed limits under 100% either set some of that data aside, or leave changes and caches about a
tenth together on every node, also on one with few fields. So the limits still overlap on paper, and what is enforced is their sum.

**Fix.**

| What | Now |
|---|---|
| A request that is alone of its kind | It may fill the pool to 5/4, and is else refused as overloaded |
| A large merge or refresh | It is counted first. If the pool is then past 4/3, it waits until requests hold an eighth of the pool |
| What could keep it waiting | Past 4/3, the oldest scrolls end, slow clients are disconnected, recent sources are forgotten, and HTTP connections have an eighth of their limit |
| Packs, reads by jobs and replays, inflated bodies, HTTP connections | They are in the pool. A body counts as it is inflated |
| An indexer's buffers, which never ask | They are half as large, up to a heap of 6 GiB |
| A writer | Its unsaved writes have a tenth of a small heap, and its cache a sixteenth. Its tables count twice, for a failover |
| Mappings that come after the fields | They count in the pool at once, and make merges narrower. So a restart can open the same files |
| Files that are compared with a snapshot | They count, and get half of the room. After a refusal they open with no fields |
| A heap under 256 MiB | A writer or an indexer refuses to start |

**Why the test of every load passed by its seed.** A merge's input stays for as long as it shows a document that changed meanwhile and found no room in the columns. So a compaction that rewrote 1,100 fields to free
a few could add 1,100, and the next merge came on top. Such documents are now indexed again first, a narrow compaction is preferred, and none writes over 64 fields to free one. Pending documents leave a merge's room free.
A merge that waits for room also holds a view of every segment, so it could wait for memory that only it would free. It no longer does, and no second merge is planned beside it. The test passes on seeds 1 to 24, with its old limit and load.
The fix was made against those same seeds.

**What failed.** Smaller buffers alone failed 3 of 8 seeds, and keeping the merge's room free 9 of 24. Narrower merges, without freeing the inputs, set the shop's index aside.

**Tests.** `JobTurnsTest`, `HttpMemoryTest`, `WriterLimitsTest`, `WorkerSharesTest.anInflatedBodyTakesOfThePoolUntilItIsAnswered`, and the two of `FieldMemoryTest` and `UpgradeTest` below, which now pass.
`anIndexersLimitsAddUpToLessThanItsHeap` was replaced: its old sum of the largest values still exceeds the heap. The new one adds up what may be held at one moment, for eight heaps.
Ending scrolls, slow clients and connections, and forgetting sources, while the pool brims, have no test.

**Cost.** The largest `_bulk` gets 429 for as long as an indexer's fields are nearly full. Half as many updates return their sources at once. Indexers of under 6 GiB make smaller segments. Speed was not measured.

## Mappings, and unsent messages

**Cause.** The limit of 400,000 fields took no account of heaps, and each loop's `Backlog` could take half of the heap beside the pool.

**Fix.** [One plan for each role](../heap-plan.md) says what mappings may take, and the smallest heap limits the cluster's new fields. A writer's pool counts mappings, and both roles' pools count the backlog.
In an overdrawn pool a caller may have 4 MiB of answers waiting, and in one that brims all callers have a quarter of their ceiling.

**Tests.** `HeapPlanTest`, `SmallHeapsTest`, `BacklogCeilingTest`, and `IndexerMemoryTest.theMostMappingsFitASmallHeapBesideItsFields`, which now takes the limit from the metadata.

**On real processes.** A writer and an indexer of 256 MiB took 50,000 Lucene fields with values, and then mappings until those were refused at 102,187 fields. Both lived, with 64 and 92 MB in use.
The indexer set its wide indexes aside, as it does when mappings have taken of their room. The same load was not run without the fix.

## A merge that was planned too wide

**How it showed.** After an unrelated change of the order of events, seed 8 of `everyKindOfLoadAtOnceFitsTheHeapAndGetsDone` held 18.0 MB against its limit of 17.8.

**Cause.** A merge of 1,308 fields was planned while 1,509 fitted, and waited for its turn. Meanwhile an earlier merge's input stayed, which left room for 1,201. After a second the merge began all the same.

**Fix.** A waiting merge that has become too wide is withdrawn, and planned again. All 24 seeds pass, with the same limit and load.

## A node that is too small

**Fix.** A writer or an indexer that joins, or comes back with less heap, stops before it announces its room if the mappings do not fit, and names the heap that does. So it lowers no limit either.
One that the cluster has counted on with that heap goes on, and health names it. Templates come on top of the limit, so refusing those could have kept every node of a working cluster from restarting.

**Test.** `IndexerMemoryTest.aHeapThatIsTooSmallForTheMappingsRefusesToStartAndNamesOneThatFits` replaces the marked test, which added up a heap that no longer starts. It has the same sum for every heap that does.

**Cost.** Such a node is down until it gets the heap.

Columns, and a merge's marks, places and keys, are now reserved too: see [crash-2000](crash-2000.md) and [crash-2001](crash-2001.md).

## Open

- **By arithmetic.** Templates' fields come on top of the limit, and other roles' heaps do not lower it.
- **By arithmetic.** The limits' largest values add up to more than the heap. The sum at one moment is less only if each use gives way in time, which its test assumes.
  A second reader, a model, therefore judged that test weaker, and the old one is back: `IndexerMemoryTest.anIndexersLargestLimitsAddUpToLessThanItsHeap`. At 1 GiB, fields (67%), searches (17%) and buffers (12%) leave 4% for caches and changes, so it can pass only with fewer fields or smaller requests.
- **By reading.** Analysers, connections of the binary protocol and [reads of a backend](crash-485.md) have bounds of their own outside the pool.
- **By reading.** A relief's segment is not refused, and the upgrade from 0.2.0 indexes all its fields, whatever the heap. A merge that has waited for a second while no other ran may pass the fields' sum by what it holds itself.
- The pool goes by estimates. It does not count segments' read buffers or terms' indexes. The join under heavy updates in 256 MB was not run again.

## Attempts before the overdraft

Two testers, both models, judged the pool's tests less strict than the sum of the limits. This is what could happen then:

- **Seen.** A join under heavy updates still overfills the old generation of 256 MB at times, and is slow. Segments' read buffers are in no budget. The one death was not reproduced.
- **In a test.** `everyKindOfLoadAtOnceFitsTheHeapAndGetsDone` passes by its seed. With six seeds it held 124 to 136% of the pool, against its limit of 125%, so any change of the order of events can fail it.
  At the peak, fields are over their share (10.8 to 12.9 MB of 10.6) and a compaction takes 4.5 MB, while the pool has 14.3. Three changes were tried on eight or ten seeds and taken out: keeping a merge's room free and
  waiting for its inputs to close (119 to 136%), no optional merges while fields are over (124 to 134%), and the room and that rule together (122 to 131%). Two runs then set the shop's index aside.
  A second attempt fared no better, and none of it was kept. Keeping a merge's room, with changes making way for a wide batch, gave 120 to 128% on 12 seeds. Having wide merges wait until they fit, too, gave 111 to 134% on 20, with up to 96 segments.
  We had guessed that a smaller budget for fields would bound it, but 8% less gave 115 to 137%. Fields pass their share by a fifth before a compaction, which then takes its full room beside the others' floors.
- **Seen once.** Mappings that come after the fields are counted in full only at the next start. So with 126,000 such fields in 256 MB, 6 of 42 indexes were set aside after a restart with the same heap. That is the budget as meant, but late.
  Test: `FieldMemoryTest.aRestartWithTheSameHeapSetsNothingMoreAside`. Letting the files open regardless would keep the heap overdrawn.
- **In a test.** After an upgrade from 0.2.0, a replica that differs from the snapshot opens its files beside it, and their fields are not counted: `UpgradeTest.filesThatAreComparedWithTheSnapshotCountTheirFields`.
  Counting them is one line, but by reading, a partition with over 45% of the fields' budget would then never have room for the snapshot.
