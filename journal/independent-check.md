# The independent check

The bench and the simulator were written together with the system, so they share its blind spots. This check was written
from the requirements and the manual, shares no code with either, and is kept outside the
repository so that it stays apart. A recorder drives real processes through the commands, the HTTP API and the Java client,
and saves every exchange. A judge reads only that record.

Its first run, before any fault, found resends logged twice. [The bugs](bugs/independent.md) lists that and the later findings. The tools
were lost and [written again](#the-check-at-da75f67). [The latest check](#the-check-at-3da734a), whose tools are now in the repository, found no lost, doubled or reordered write, and no wrong answer.
The limit of 2 s still fails when every node starts at once on too few cores: the slowest append took 2.55 s, and 3.19 s in the check before.

## The promises

This table and the runs below it are those of the first tools, up to f570a1e.

| Promise | How it was checked |
|---|---|
| An acknowledged write is saved | Each ack is compared with the record at its position: index, op, id, document and timestamp |
| Exactly once | Each document has a unique number. None is logged twice, and nothing is logged that was not sent |
| Every consumer sees the same log, with no gap | Two consumers, one sleeping up to 80 s, read every position. Random reads through any node must agree with them |
| One backend for each position | Every read of a position names the same segment and backend, and lies inside that segment in the chain |
| Order | A producer's writes keep their order in a shard, and a write sent after another was acknowledged or read comes after it |
| Timestamps never fall | Along each shard |
| A shard logs its part of a request whole, or not at all | Producers abandon requests in flight |
| A resend gets the same acks | Resends race with their originals, follow at once, and follow after up to 14 s |
| 400 and 413 log nothing and leave the sequence free | Valid writes go with an invalid or oversized one, and the sequence is then used |
| 409 | Earlier sequences get their first acks or 409; altered content gets 409 |
| 410 for an expired producer | 20,000 producers write to one shard. The first one's resend gets its acks after 16,000, and 410 at the end, also after every writer is killed |
| 401 | A wrong token |
| An answer or a retryable refusal within 2 s | Every HTTP append to a node that was running, with 0.2 s allowed for the recorder |
| Healthy shards take writes without the metadata store | All members and coordinators die for 10 s, and every append after the third second must get 200 |
| Chains are gapless and fresh, and an end is recorded once | Every answer of `/_log/shards`, against earlier ones and the acks |
| Gets are linearizable | Each must equal a state of its document in log order, no older than any earlier ack, read or get |
| Searches are fresh after `_refresh`, and never partial | Every hit and every absence against the log; counts between what was refreshed and what was sent; a fixed index always counts 400 |
| Replicas agree | Their digests, at the end |
| Cleanup waits, and 410 never skips | No head passes a commit. Consumers that register during cleanup get no 410. A 410 lies below a later head |
| A commit beyond the tail is refused | 400 |
| Disk is freed | Each broker's and store's folder, less snapshots and checkpoints, falls below 1 MiB by `du` |
| The latest order wins, and `if_version` holds | Each version's desired backends follow from one order on the version before. Stale orders are sent on purpose |
| An interrupted switch converges | Nodes die during switches. The last `switch` command is given 0.5 to 2 s, killed if it is still running, and run again |
| Health | Never green with a node down for 5 s; red with no indexer; green again after every spoiled disk, before the next is spoiled |
| An old or empty disk costs only time | All of the above, for every role |
| A document write's answer is true | The log is replayed by OpenSearch's rules for create, update, `if_seq_no` and external versions. Each status, `_version` and `_seq_no` must match, and so must gets |
| A gateway never doubles or reorders a write | Each single or bulk action is logged once if it succeeded, at most once if unanswered, and never after a 429 |
| `Idempotency-Key` | Resends go to any node, racing the original or up to 150 s later, and must get the same items. Other actions get 409 and log nothing |
| `refresh` | Every later search shows the write |
| A deleted index stays deleted, and its successor keeps its writes | One index is deleted and made again every few seconds, under writes |
| An alias swaps at one moment | Searches and gets through it always find exactly one generation's marker, and writes follow it |
| Sorted pages and aggregations | `search_after`, `from`, `terms`, `stats` and `histogram` after `_refresh` equal the replay |
| Rebuilt replicas equal the log | At the end every indexer is wiped, and documents, counts, pages and digests are compared again |
| A paused plan moves nothing, and then finishes or rolls back | With a coordinator, writer or metadata member killed or paused at each stage |
| Shards fall back and return | A whole backend stops for 10 s. Every append after the sixth second must get 200 |
| A drained backend is not needed | Its servers are paused, and every shard is read from its head. Only a drain may change a record's segment |
| Writers, brokers and indexers join and leave | One is added and another removed, dead or alive, while a third is killed |

Faults: kills and pauses of up to five nodes; an old or empty folder for every role, alone, with a dead writer and object log,
and with every node killed; all indexers wiped; `down` and `up`; writers that flap or sleep for up to 18 s; and outages of the
store, the brokers, the object logs and the metadata.

**Not checked then:** power loss, partitions, damaged or full disks, clock jumps, bounded memory, and anything at full size.
Nor were scores, guards, new backends, or changes of the metadata members.

## The runs

Each run had 16 shards, 5 s of retention and 2 to 4 minutes of faults, on a busy machine.

| Commit | Runs | Result |
|---|---|---|
| 17347bb | 3 | Doubled writes within seconds in each. A bug in the recorder then ended them, before the first fault |
| b463b36 | 7 | All promises kept. One run had two empty pages below the tail, which the manual then ruled out and now allows |
| c764468 | 6 | All kept. Two spoiled disks back to back, and two drew only outages, pauses and switches |
| b37574c | 3 | All kept |
| 6a95f89 | 4 | All kept, now with documents, aliases, plans, drains and changes of members. One run was short. Four before them could not start, which was a bug |
| b170b50 | 4 | One drain missed its 90 s, which was a bug. Two runs showed faults of the check itself; see below |
| d442142 | 4 | All kept, but one append took 2.26 s |
| 30ba6ad | 3 | All kept |
| 100ab2c | 2 | All kept. These drew only drains, brokers' removals, wiped indexers, sleepers and outages of the metadata |
| f570a1e | 4 | No wrong answer. **Two runs failed the limit of 2 s**: three appends took 2.33 to 2.48 s |

The 16 whole runs up to b37574c hold 2,628,583 writes, 15,241 repeated acks, 194,312 gets, 25,317 searches and counts, 859 switch orders,
1,876 kills and pauses, and 160 spoiled disks. The judge named the broken promise in each of 22 doctored histories.

The 21 later runs hold 2,881,355 appended writes, 491,970 document writes, 53,243 repeated items, 570 deleted indexes, 926 alias
swaps, 2,001 pagings, 15 plans, 15 fallbacks, 19 drains, 45 replaced nodes, 1,571 kills and pauses, and 136 spoiled disks. The four at
f570a1e hold 626,347 appended writes and 105,256 document writes. The judge named the broken promise in each of 52 doctored histories.

The four slow appends each succeeded, and each went to an indexer within 2 s of its starting to listen, on 32 cores with a load average
of 40 to 80. They were since [traced to cold JVMs](cold-indexers.md#slow-appends-had-the-same-cause), which led to the warm-up.

Two checks were changed after they failed at b170b50. A count was compared with one possible outcome of unanswered deletes, and now
uses the last get to choose. And the stores kept 1.1 and 2.1 MB, in log objects with no document: the open segments' checkpoints,
which now list idempotency keys too. Such files no longer count toward the 1 MiB, up to 144 bytes for each remembered producer or key.

A further check of at least 13 runs, between b1ee728 and 611d339, saw no lost or doubled write. It found two bugs in
[scores](bugs/search.md) and [a lock that an indexer kept](bugs/indexer.md). Its records were not kept, so it has no totals.

## The check at da75f67

A model wrote a new recorder and judge from the requirements and the manual. They aim at what had changed since b1ee728.

| Change | How it was checked |
|---|---|
| The lead-in | Nodes die or pause within 0.8 s of an order, or the order is reversed, or the metadata loses its majority. No copy may show in the log |
| Takeovers | A second writer goes while the first one's shards move. Gets, searches and appends wait at paused nodes, which wake with an old view |
| Riding in two objects, and fencing | Object-log services and writers die and pause, with and without S3's latency |
| The client's backlog | Java producers with default options, a 64 KiB buffer, a 100 ms timeout and 1 ms of backoff, or 0.9 s of patience. Bursts of up to 40 MB; both backends stall. Each call's acks and order are compared with the log, and an `OVERLOADED` call must log nothing |
| Checked reads | Five bits a second flip in the Lucene files of one indexer, or of all |
| Batch inversion, and scores | Two small indexes change between searches, beside three busy ones. Hits, totals, phrases, ranges, sorts and aggregations must equal a replay, and scores BM25 to 1 part in 10,000. Two runs add 120,000 fixed documents, for searches large enough to share lanes |
| Gets confirmed at once | The rule for linearizable gets, also for `_mget`, and for a get through one node just after a write through any |
| The warm-up | A producer knocks at each gateway every 15 ms while it starts |
| Relays | One run has 13 coordinators, so that brokers, stores and indexers follow relays. Up to nine relays go at once |
| Placement | Three to five brokers. Brokers and services are added and removed, and two drains run |
| Upgrades | b1ee728 writes under faults. Its nodes are then replaced one by one under load (two runs), or after `down` (two runs). Both builds' Java clients write throughout, and at the end the whole log is read again |

These rows of the first table were judged again in every run: saved, exactly once, the same log, one backend, order, timestamps, whole requests, resends,
400, 409, the 2 s, chains, gets, fresh searches, replicas, cleanup, orders, convergence, document writes, `Idempotency-Key` and rebuilt replicas. Nine outages
tested falling back, or writing without the metadata. Every role got old and empty disks. No node may stop by itself, and each wait for green may take 120 s; the longest took 24.

There were 21 runs: one of 50 s, and 20 of 3 to 4 minutes. Each had 20 to 31 nodes on one machine with 8 cores, at a load average of about 6 to 28.

| In all | |
|---|---|
| Acknowledged appends | 2,108,591 writes over HTTP, and 5,679,187 through the Java client |
| Document writes | 422,430 |
| Repeated answers | 46,233 acks, and 83,620 items |
| Reads | 1,552,108 gets and 64,323 searches, of which 23,785 had their scores checked |
| Switch orders | 1,227, which left 14,863 joins between backends |
| Faults | 1,914 kills and pauses, 39 old and 83 empty disks, and 1,981 flipped bits, after which partitions were opened again 687 times |
| Doctored histories | The judge named the broken promise in each of 35 |

**No write was lost, doubled or reordered, and no answer was wrong. Three runs failed the limit of 2 s.** Of 541,208 timed appends, 14 took over 2 s,
and six of those passed the 0.2 s that are allowed for the recorder. One of the six went to the old build. The other five were refusals:

| Took, s | The writer |
|---|---|
| 2.62, 2.30, 2.23 | Had listened for under 2 s, while all 31 nodes started at once |
| 2.21 | The same, with 20 nodes |
| 2.24 | Was warm, and had just woken from a pause of 3.5 s to some 100 waiting requests |

A gateway counts its 1.8 s from when it reads a request, so the wait before that comes on top. The woken writer worked through its queue for 0.45 s, and four
appends that had arrived meanwhile were all refused 1.8 s after that. For the starts, the same cause is inferred from the times of the answers.

**Not checked at da75f67:** power loss, partitions, TLS, full disks, damage outside Lucene's files, clock jumps, bounded memory, anything at full size, and going back to the
older build. Nor were aliases, deleted indexes, `refresh` on a write, plans and guards, expired producers, tokens, freed disk space, yellow and red health, new backends,
or changes of the metadata members. Scores were not judged while old nodes ran, nor in segments large enough for deletions to be estimated.

## The check at e694fbb

Since da75f67, a gateway takes its own recent stalls off a request's patience, and brokers pace their deletes. Another model ran the same recorder and judge
with the same limits, and added these checks to six of the runs.

| Promise | How it was checked | In all |
|---|---|---|
| Disk is freed | Consumers pin 1.5 GB on the brokers, and then commit. Each broker's folder must fall below 1 MiB within 60 s of cleanup | 12 KiB after 12 s, each time |
| `refresh` on a write | Searches through any node must show each index and delete, single or bulk. Writes without `refresh` were missed 3,250 times, so the check can fail | 12,524 searches |
| An alias swaps at one moment | The old index is deleted in the swap or just after it. Each read must find one whole generation, no older than the last swap that was answered | 578 swaps, 21,515 reads |
| A deleted index stays deleted | It is deleted every few seconds, under writes. Its successor must keep what was sent later | 297 deletions, 10,461 gets, 1,728 searches |
| Tokens | A wrong or missing token, or one without the right, never succeeds. A node that has refused a revoked token never takes it again, and all refuse it at the end | 13,031 refusals |
| Health | Never green once a node has been dead or paused for 3 s, and red with no indexer | 338 answers, 49 of them with no indexer |

Searches that say `unconfirmed` need not be fresh, and missed a refreshed write four times. The judge named the broken promise in each of 13 new doctored histories.

There were 13 runs, with 1 to 4 minutes of faults each, on machines with 8 cores. Three were upgrades from b1ee728: one rolling, and two after a stop. They hold 4,054,616
acknowledged appended writes, 178,313 document writes, 645,055 gets, 27,786 other searches, 564 switch orders, 1,326 kills and pauses, and 58 spoiled disks.

**No write was lost, doubled or reordered. Eight runs passed every check.** One failed the limit of 2 s, and it and four others saw an `_mget` mix two indexes.

### The 2 s

The three runs that had failed at da75f67 were repeated with their seeds, and passed: their slowest appends took 0.89, 1.81 and 1.90 s. That shows little, since the faults
also depend on timing, and the first of them did not restart every node this time. So both situations were forced, on both builds, each pair on one machine with different seeds.

| Situation | Build | Appends over 2 s | Slowest, s | Refused after waiting for a shard |
|---|---|---|---|---|
| 30 or 31 nodes start at once, six times | da75f67 | 10 | 2.45 | 114 of 9,195 |
| | e694fbb | 0 | 1.88 | 106 of 8,297 |
| A writer wakes to a queue while both backends stall, 12 times | da75f67 | 0 | 1.83 | 140 of 15,569 |
| | e694fbb | 0 | 1.93 | 198 of 15,195 |

**Late answers are rarer, but not gone.** Of 250,904 timed appends at e694fbb, five took over 2 s, and two of those passed the 0.2 s that are allowed for the recorder: a success after 2.43 s,
and a refusal after 2.71 s. Both went to an indexer that had listened for under 2 s, while 22 nodes started at once, with 48 shards. It was answering some requests within 0.05 s while others waited 0.85 s.
So the likely cause is a queue of new connections on a loop that is slow but not stalled, which the estimate of a request's arrival cannot see. That is inferred from the times alone.

Refusals did not become noticeably more frequent. In the two repeated runs that had any, they went from 0.64% of answered appends to 0.60%, and from 0.84% to 0.23%. Over all runs, 100 of 229,407 appends were refused
after waiting less than 1.7 s for a shard. Only the woken writer's pair shows a rise.

### An `_mget` during a swap

13 answers held documents of both the old and the new index. Each id is a get of its own, and resolves the alias for itself. Every such document was a true answer to a single get,
and no search mixed them. The manual says that a swap takes one moment, and at e694fbb did not say whether an `_mget` is one read.

### The soak

`./shardlog bench scenarios/soak.json --random-faults --set seed=7001` also ran twice on 8 cores. It is the project's own tool, so it is not independent.

| Length, s | Ports | Faults | Switches | Writes | Result |
|---|---|---|---|---|---|
| 1,500 | The default ones | 100, all in the first 280 s | 280 | 7,535,096 | **Failed** `the_cluster_heals`, `no_process_dies` and `replicas_agree`, which could not be checked. The other 16 promises were kept |
| 540 | From 10200 | 222 | 99 | 2,700,589 | Passed |

In the first, an indexer could not start again because its HTTP port was in use. That machine's ephemeral ports were 16384 to 32767, which covers the default ones of `bench`.
The bench's process had connected to itself on the dead node's port, and still held that connection 18 minutes later. Linux's default range does not overlap them.

**Not checked at e694fbb** by the recorder and judge: power loss, partitions, TLS, full disks, damage outside Lucene's files, clock jumps, bounded memory, anything at full size, going back to the
older build, plans and guards, expired producers, writes through an alias, tokens on the binary protocol, the object stores' freed space, new backends, and changes of the metadata members.

## The check at 62f7fe2

Since e694fbb, an append's timer includes encoding and the wait for the loop, a mixed `_mget` is gathered again, and nodes drop a connection that has reached itself.
A third model ran the same recorder and judge, with the same limits. Each run had 8 cores of a machine with 32, whose load average was mostly 100 to 150.

There were 11 runs, with 1 to 3 minutes of faults each. Four repeated earlier seeds, among them the one that had failed the 2 s and a rolling upgrade from b1ee728. Nine had the checks
that were added at e694fbb. They hold 1,800,705 acknowledged appended writes, 64,633 document writes, 206,399 gets, 390 switch orders, 699 kills and pauses, and 44 spoiled disks.

**No write was lost, doubled or reordered, and no answer was wrong. Nine runs passed every check, and two failed the limit of 2 s.**
No `_mget` mixed two indexes, in 4,153 answers through an alias during 578 swaps.

Of 117,255 timed appends, 19 took over 2 s, and 11 of those passed the 0.2 s that are allowed for the recorder. All 19 came just after every node had been started at once.

| Run | Build | Appends over 2 s | Over 2.2 s | Slowest, s |
|---|---|---|---|---|
| The seed that failed at e694fbb: 22 nodes start at once | 62f7fe2 | 2 | 0 | 2.02 |
| A new seed: 20 nodes start at once | 62f7fe2 | 1 | 0 | 2.07 |
| A new seed: 31 nodes start at once, twice | 62f7fe2 | 3 | **2** | 2.39 |
| An earlier seed: 31 nodes start at once, four times | 62f7fe2 | 13 | **9** | 3.19 |
| That seed again on the same cores, as a control. It is not in the totals | e694fbb | 1 | 0 | 2.08 |

**So these runs do not show that the change to the timer helps.** The control did better, though by reading, the change can only make a timer fire earlier. One pair cannot tell noise from harm.

The 11 went to indexers in their first 5 s of answering, and were eight retryable refusals, two successes and a 409. Those nodes were slow at everything: gets took 2 to 3 s or timed out, and a 403 took 0.4 s.
In the worst case, seven appends that were sent within a second were refused in order, each after longer than the last. So the likely cause is a loop that is short of CPU for seconds, where a request waits
before it is read, or its answer waits to be sent. That is inferred from the times alone.

A reading of the three changes found no bug, and these limits:

- An `_mget` keeps each alias to one index. Two aliases that are swapped together may still be seen on different sides of the swap. After three mixed attempts it answers 503, which no test covers.
- `SelfConnectionGuardTest` tests the guard alone, so it would pass if `Sockets` stopped using it. The Java client's HTTP connections have no such guard.

**Not checked at 62f7fe2:** all that was not checked at e694fbb, upgrades after a stop, a writer that wakes to a queue while both backends stall, and the fix for self-connections, since these runs' ports lay outside the ephemeral range.

## The check at 3da734a

A model that wrote none of the product adopted a third recorder and judge as [`testing/promises`](../docs/internals/outside-checker.md). They add real partitions,
power loss, slow and full disks and wrong clocks. It taught them these promises of the manual:

| Promise | How it is checked |
|---|---|
| A write without a key that gets 429 or 503 is not in the log | Its number is in no record. Only answers of 0.2.0 are exempt |
| It is held for 8 s or its `timeout`, and only then gets a 500 | Holds of 0.3, 1.5 and 8 s. No 500 comes early or goes to a keyed write, and no answer is over 0.4 s late. One that says "durable" names its true position |
| Every way to write takes an alias | Appends, bulks and keyed writes are resent across swaps, a third of which delete the old index. Each is logged once, in one index, and never after its drop. A keyed resend no longer may get a 409 |
| Reads through an alias are never stale | Their values are now replayed too, with no excuse for partitions. An `_mget` meets one index |
| An acknowledged write is applied or on record | The replay predicts each rejection. Every page and total must agree, also after every indexer is wiped |
| A consumer has one owner | Strangers and former owners get 403. Removed consumers and revoked tokens stay so |
| The history says who did what | It only grows, and has each deletion, swap, token, removal and loss, no more often than it was sent |
| No order costs a copy | `fleets` replaces seven or eight nodes at once, turns each off as it leaves, reads the whole log, and wipes a broker |
| Damage costs nothing while a sound copy is left | `damage` flips, zeroes, deletes and swaps files, on all nodes of each role but one |
| Smaller ones | `refresh` on a write; 400 and 409 log nothing; a commit beyond the tail; never green with a node dead for 3 s |

The judge names the broken promise in each of 56 doctored histories. A live run is too heavy for CI on 2 cores, so CI doctors a recorded one, in about 16 s.

The runs shared 32 cores with other work, at a load average of about 25 to 75 when it was looked at. Those at 3da734a lack `refresh` on a write and `_mget`.

| Commit | Seed | Passed | Failed |
|---|---|---|---|
| 3da734a | 1 | `partitions`, `gray`, `old-disks`, `changes`, `backends`, `members`, `clocks`, `upgrade`, `fleets` | `zones`: the history. `power`: a late answer |
| 0462bb9 | 1 | `zones`, `damage` | |
| 0462bb9 | 2 | `partitions`, `gray`, `upgrade` | |
| 5dad7b7 | 2 | | `power` and `fleets`: late answers |

The 18 runs hold 1,200,057 acknowledged appended writes, 308,606 answered document writes, 492 writes that got a 500, 186,162 gets, 594 swaps,
474 switch orders and 309 faults. **No write was lost, doubled or reordered, and no get or search was wrong.**

- **A lost metadata member was not in the history,** five times of five. Members that wait for another have no leader, so they are told directly, and that path wrote no
  line. 0462bb9 writes it once there is a leader. `HealthTest` failed without that. If the node that took the order dies first, the line is still lost.
- **Eight answers were late.** Two appends got their 503 after 2.36 and 2.55 s. Six requests without a key passed their hold by over 0.4 s, such as 0.85 s for a hold of 0.3.
  They came while many nodes were starting or had just started, with the cores 97 to 100% busy. That CPU is the cause is inferred from those figures alone. They are not mended.
- **`cut-off-writer` and `cut-off-leader` still fail** at 0462bb9: their shards took no write for the whole 60 s. Nothing was lost.
- A metadata member stops when its disk is full, as the manual says. Both runs of `gray` saw it.

**Not checked:** the Java client, the meaning of queries, unreadable sectors, plans' guards, expired producers, `set retention`, upgrades from 0.1.0, bounded memory, and anything at full size.

## The repeats after the second readings

Each run had a virtual machine of 8 cores to itself.

| Commit | Runs | Result |
|---|---|---|
| 135901d | The twelve seeded scenarios, seed 11 | Eleven passed. `power` had 15 late answers, none of them wrong, on full cores just after a power loss |
| 135901d | `power` with seeds 21 to 24, by the checker as it was before it was adopted | One had 3 late answers, the slowest after 2.34 s. 0.2.0 passed all four, with 2.03 s at most |
| 135901d | The soak, twice for 6 minutes: 177 faults, 115 switches, 3.6 million writes | Every promise was kept. 20 and 25% of the queries failed while indexers were away, and 19 and 20% in 0.2.0 |
| d2ff5ff, the last code | The twelve, seed 31 | All passed |

So late answers after a cold start remain, and may have become a little more likely.

## The review

Read for missed interleavings: the virtual log, the writer, the reader, the client's lanes, the metadata's commands and gate, the
brokers' seal and tail search, the object log's fence, recovery and cleanup, the indexers' snapshots and fresh reads, the
store's catch-up, and the drain's copies. It found the store's skipped PUT, and two tests that showed less than they claimed:

- The test for two sealers had both find the same tail. `RivalOwnersTest` now makes them differ, in each direction.
- `aLinkThatWinsUnheardIsWhatTheNextOwnerSeals` is sound, but its link commits before the takeover begins. In the race
  itself the link must lose, because a sealer has already raised the epoch. `RivalOwnersTest` forces that, with a write that the
  old owner acknowledges after its proposed end.

A second review read the document API, the deletion of indexes, drains, removals, and the later work on speed in the brokers,
the writer, the client and the wire. It found five of [the bugs](bugs/independent.md). It also read the edits to fault tests. Three checks
had been loosened for drains, and were restored. `messagesFromAnEarlierRoundChangeNothingAndAParkedReaderSkipsNothing` had not:
it now waits for its hundred held requests, and also proves their kinds.

## What it taught

A simulated clock that starts at zero hides every field that is left at zero, and so does a machine that has just booted. Each
simulated node's monotonic clock now starts up to a year either side of zero.
