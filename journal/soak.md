# Long runs, real machines and real damage

What ran, on which commit, and what it showed. The bugs are in [their own list](bugs/real-processes.md). All of it ran on virtual
machines whose speeds differ by up to a factor of two, so the times say little about speed.

## The soak

`scenarios/soak.json --random-faults`: an hour at 5,000 writes/s, with all 19 processes on one 8-core machine, which they saturate.

| Commit | Seed | Faults | Of them, power lost everywhere | Of them, old or empty disks | Switches | Result |
|---|---|---|---|---|---|---|
| 17347bb | 1000 | 1,969 | 28 | 479 | 720 | Passed |
| 17347bb | 1003 | 1,687 | 21 | 414 | 742 | Failed: five imitated power losses hung. Every other promise was kept |
| 616edb9, before a rebase | 2004 | 1,602 | 21 | 389 | 705 | Passed |
| 616edb9, before a rebase | 2005 | 1,885 | 22 | 454 | 735 | Passed |
| 616edb9, before a rebase | 2006 | 1,832 | 33 | 447 | 690 | Passed |
| 9f6ef33 | 1001 | 1,768 | 23 | 426 | 714 | Passed |
| 9f6ef33 | 1002 | 1,812 | 14 | 434 | 731 | Passed |
| da75f67 | 5001 | 1,665 | 18 | 411 | 701 | Passed |

Each checked about 18 million writes. Seeds 1001 and 1002 had met the same hang on 17347bb, and were started again after its fix; seed
1003 was not. In the runs that passed, the longest wait was 34 s. Starting 19 JVMs at once on 8 cores takes 15 to 20 s.
Seed 5001 was started twice. The first start ended within seconds, since a new node's port was in use: that machine's ephemeral ports
overlapped the default ones of `bench`. The second had `--port 9200`.

On 62f7fe2, seed 7001 ran for 25 minutes and passed, with 572 faults, 280 switches and 7.5 million writes. It had [failed on e694fbb](independent-check.md#the-soak) for
that overlap of ports. This machine had the usual ephemeral range, so the run does not test that fix.

On the commits from 3426e9f to 3cd6e95, 35 runs of 150 to 600 s all passed. They include one each with TLS, 256
shards, five brokers with four object stores, and five metadata members with a laggard. Of 18 short runs on 17347bb, one had met the hang,
and in three the generator ran late.

For that lateness (seed 104, one run each, p99), two guesses were wrong before the cause was found:

| Change | Late by |
|---|---|
| None | 59 ms |
| `nice` on the nodes | 74 and 54 ms |
| And ZGC in the generator | 171 ms |
| A young generation of 1 GiB instead | 27 to 34 ms, with pauses of up to 280 ms |
| `nice`, with the nodes in the generator's session | 5 ms, in three runs |

The soak restarts processes too often to show a leak. So a cluster on three machines (17347bb) took 12 million writes and 795 switches
in 40 minutes with no fault. From the 24th minute to just after the end, no node's live heap grew by more than 3 MB, and threads and open files stayed level.

## An hour of switches on 0.7.0

At be6eeade, `soak.json` ran with the retail catalog, a fifth of its rates, no faults, and a switch every 30 s: 119 in all. Its 19 processes had three cores of a busy machine. Every promise was kept, for 3.7 million writes.
The longest write took 3.8 s, 0.08% of the queries were refused, and shards moved 214 times with no order. The progress lines show failed queries only in the first 30 s. A histogram of each live heap was taken every four minutes, which pauses the node.

| Live heap, MB | Minute 3 | 31 | 59 | Why |
|---|---|---|---|---|
| Object logs | 28 to 32 | 270 to 272 | 271 to 274 | The cache of recent objects, until it was full |
| Indexers | 49 to 58 | 67 to 70 | 79 to 82 | **Still rising.** The facets' dictionary went from 12,000 terms to over 53,000, and is bounded by its share. That explains a quarter of the second half's growth. The rest is arrays of bytes and longs, probably cached postings and rows, and was not traced |
| Stores | 19 to 23 | 21 to 28 | 25 to 27 | Arrays of bytes, which rise and fall |
| Writers; brokers; members; coordinators | 88; 17; 15; 14 | 89; 18; 16; 14 | 90; 18; 16; 14 | Level, to within 2.5 MB |

The threads and open files of one node of each large role stayed level. An earlier run of 35 minutes showed two more things. The object cache did not count its entries' own cost, which matters for an idle cluster's tiny objects; it now does.
And the S3 client keeps each GET's cancelled timer for 20 minutes, which levelled off at 1 MB. That run's generator was late, since other work took its cores. A first try at the full rates overloaded the three cores, and was stopped.

## An hour at 90% CPU

A busy machine must not be taken for a dead one. On da75f67, the soak's 19 processes took 90,000 writes and 200 queries a second for 61
minutes on 8 cores, with no faults: half on brokers, and half on objects. They and the generator used 56% of the machine, and busy loops
of the same priority brought it to 96%. The idlest minute was at 95%.

No shard changed its writer or epoch, nothing was fenced, and nothing fell back. Health was green at every poll, 2 s apart. All 329 million
writes were checked, and the longest wait was 0.8 s.

## The simulator

| Commit | Seeds | Failed |
|---|---|---|
| 17347bb | 102,000 from 100,000 | 0 |
| 2675f7f | 500,000 from 1,000,000 | 0 |
| 1c02235 | 100,000 from 2,000,000 | 0 |
| 33379dc | 100,000 from 3,000,000 | 1: seed 3042992 lost acknowledged writes after a broker's removal |
| 13bc735 | 100,000 from 4,000,000 | 0 |
| 3cd6e95, with the fix | 100,000 from 3,000,000 | 0 |
| da75f67 | 100,000 from 5,000,000 | 0 |
| 62f7fe2 | 50,000 from 6,000,000 | 0 |

## Three machines

`init`, `run` and `bench --url` from a fourth machine, at 5,000 writes/s. Each run had true power losses, which drop unsynced writes: three of
one machine and four of all. Each also had five partitions: one machine cut off, with and without the client; one way; all apart; and one link.

| Commit | Switching | Writes | Longest wait | Result |
|---|---|---|---|---|
| 17347bb | 515 orders, one every 0.8 s | 2.1 million | 10.7 s | Every promise kept |
| 33379dc, with TLS | 16 orders in waves. All four total losses fell inside one, and it finished by itself | 2.0 million | 13.2 s | Every promise kept |

## Power lost on larger clusters

On da75f67, with TLS and the writes of `scenarios/full-size.json`. Every server's machine lost power just after a switch to objects was
ordered, before any shard had been seen there, and the nodes were started again within 2 s. Each switch finished by itself.

| Servers' machines | Shards | Indexers | Writes/s | Writes | Switch done after | Longest wait | Result |
|---|---|---|---|---|---|---|---|
| 46 | 256 | None | 400,000 | 20.5 million | 8.1 s | 8.1 s | Every promise kept |
| 6 | 32 | 9 | 30,000 | 2.1 million | 10.9 s | 11.6 s | Every promise kept. The indexers rebuilt 25 partitions whose files were cut short |

## Overload

These runs came before the client's [handling of a backlog](backlog.md) changed. That entry has the causes and the later figures.

`scenarios/overload.json` on 8 cores. The figure is the p99 of the worst second from 2 s after the brokers' pause ends, and its limit is 400 ms.

| Client | At 100,000 writes/s | Attempts per write |
|---|---|---|
| No window | 5,055 to 8,352 ms in three runs; 2,515 and 3,668 with the generator's heap touched beforehand | 1.4 to 1.8 |
| A window of 24 MiB, reserved heaps (33379dc) | 487 and 665 ms | 1.04 |
| A window of 30 MiB, reserved heaps (7a5c42f) | 228, 247, 253 and 825 ms | 1.05 |

So the check passed three times in four. The other direction, off paused object logs, passed in all of these. With no window, 200,000
writes/s never recovered. With 24 MiB it was normal 12 s after the pause, with nothing doubled and no heap exceeded. The window
cannot pass the 32 MiB that a connection queues.

The aim was 2 s at the highest rate that the cluster holds, and that is **not met**. Under a load that does not slow down, a backlog drains
only with spare capacity, and at the highest rate there is none.

## Damage

On 1c02235, under load and with a laggard that read everything at the end, ext4 file systems were filled to the last block: one broker and one object
store, all brokers, all object stores, then a metadata member and an indexer. The member stopped, as designed. Shards fell back from a full backend, the
longest wait was 2.3 s, and health was green within 5 s of freeing the space.

Then 677 bits were flipped in one broker, object store, indexer and metadata member, first while they ran and then while they were down, and another broker and
store were wiped. Every promise was kept. Flipping bits every 8 s for four minutes stopped the indexer 8 times on 3426e9f, and never with the fix.
