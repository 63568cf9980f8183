# A copy that wakes far behind

**Problem.** A copy that restarted far behind took a peer's files, if its zone had one. One that was only paused or cut off replayed the log however long that took, and so did any copy that was alone in its zone.
Forty minutes of a busy partition are tens of millions of writes, for a few million documents.

**The choice.** A copy that takes no searches gives way to the snapshot once that is further ahead, in writes, than the copy has documents. It opens as after damage: from a peer in its zone, else from the snapshot, else from its own files again.

| Option | Verdict |
|---|---|
| Compare with the log's tails | Would also cover gaps shorter than a snapshot's period of 5 minutes. But if all copies were paused, each would close for a peer that is no better. A snapshot proves that someone is ahead |
| Try once for each new snapshot | Built first. With no lender and no bucket, the copy gave way every few seconds and never caught up (`oldFilesSurviveALenderThatFails`). It now tries once until it takes searches again |

On real processes a tester, a model, paused a copy for 113,000 writes, twice with a peer in its zone and twice without. Each time it gave way, health was green within 5 s, no answer was wrong, and the replicas ended equal.

## During a reload

The first run of `cold-indexer.json` on real processes failed for another reason. A copy that was catching up slowed no feed, so a reload took all of the other copy's speed, and the two are equally fast: it never gained.
When the other was then paused, no copy counted and the limit ended. The reload ran at the log's speed, and the last copy fell behind for good.

Such a copy still begins no limit. But under one, feeds get half of its speed, and no less than 1.5 times the usual load. If it is the last copy, a limit stays, or begins once it has lost another 30,000 writes.

The second run caught up, but in 44 s. Half of the speed was taken of applying, where indexing was the slower stage. And the peer lent no files, since a paced flood keeps it 1.5 s behind; it now lends up to 10 s.

A third flaw showed on quiet cores. A copy far slower than the rest is left to itself, and that was judged by applying. But one whose buffer is full applies only as fast as it indexes, so the reload was not halved. Its speed of indexing now counts too, against the best that the others have shown in the flood. Their present speed would not do, since halving the flood lowers it.

**Test.** `FollowingTest.aCopyThatWakesFarBehindTakesAPeersFilesOrTheSnapshot`, `FeedCreditTest.aCopyCatchesUpDuringAFlood`, and `scenarios/cold-indexer.json`.

## On 32 cores

There the emptied copy needed 102 s. One cause was that its loan went at the pace of merged segments, 100 MB/s at most, while a reload makes about 80 MB/s of files. So each of the four rounds was nearly as long as the first, and no feed was slowed meanwhile.
A loan now goes at up to 250 MB/s, and a round that is over half the size of the last one ends them. The rate of a reload's files is an estimate. Two runs on shared cores did not isolate this, since the node's warm-up alone took 17 and 24 s there.

## From another zone

By default each zone has one copy, so no peer ever lent its files. [At full size](where-the-time-goes.md#the-faults) an emptied copy took a snapshot that was 190 s old, and served again after 115 s.
It now asks another zone if the snapshot is far behind the log. That is 1.8 GB there, or about four cents. It has not run at that size.

A copy that has sound files of its own still asks only its zone, unless it is far behind the snapshot too. Otherwise a zone that returns after 20 s would pull every partition from the two that are carrying its load.

## It still misses

With faster loans the emptied copy needed 82 s on 32 cores, and 14% of the queries failed once the other was paused. A trace on five cores, with half the products and under a third of the queries, took 35 s:

| Seconds | The copy | The reload |
|---|---|---|
| 0 to 24 | Starts, warms up, and borrows 511 and 363 MiB. It reports no progress | Runs at full speed, since a silent copy slows nobody |
| 24 to 35 | Inverts what came since its last round | Is halved, as designed |

So most of the time passes before pacing knows of the copy. Left to try: a copy that is opening could report that, and halve a flood for a bounded time. Why 32 cores take longer than five was not traced.
