# The apply thread: a get's wait, and a write's cost

Gets were nearly all of the slowest 1% of queries: a p99 of 103 ms with the apply thread 42% busy, 241 at 72% and 1,524 at 95%. A get waited for the round that held its shard's slice,
for one that began before the next slice came, for the one that applied it, and for a turn of its own. A write cost 21 µs and 10 KB of garbage, against a budget of 8 µs and a roofline of 3.

All figures below are from a shared machine that ran at about half speed (350 to 380 µs to invert a text, for 180). Most are single runs, and a p99 varies by two times or more.

[A later entry](applying-once.md) goes on from here.

## Gets

A throwaway harness drove the real `Feeds`, `Applier` and event loop on 1.5 million products in 20 shards, with no indexing, in phases of 5 s. A read of the log took 0.5 ms.
It sent 1,000 gets a second, and from the third option on, an eighth of them were for a write that had just been logged.

| Option, alone | Result |
|---|---|
| The prototype `getfirst`: apply only the shards that gets wait for | p99 241 to 48 ms at best, and typically 40% less. Near saturation, text showed after 1.4 s and not 0.8 |
| Answer between writes, and let the shard go first within a quota | **No gain.** p99 52, 81 and 81 ms became 74, 43 and 99, at 10,000, 16,000 and 22,000 writes a second |
| Also read the log ahead, and answer at once if it has no write to the id | Medians of 1 to 14 ms, but writes showed after 945 ms and not 104, at 16,000. Each small read became a slice, and a shard gets one slice in a round |
| Also join what was read ahead into one slice (**chosen**) | Run beside the old code, p99 94, 135 and 175 became 26, 88 and 46. In another pair, run one after the other, it lost: 26, 45 and 134 became 39, 151 and 416 |

The wrong guess was that order matters. With a get every millisecond nearly every shard is waited for, so going first means nothing. Most gets need none of the waiting writes,
and once those stop waiting, going first can help the rest. Fixed rounds of 10 ms were not built, since the thread idles between rounds.

It costs the apply thread about 6%: half for waking the loop with each answer, and half for decoding slices twice.

## Writes

| Option, alone | Result |
|---|---|
| The prototype `patch`, with its own parsing of numbers and no versions of the rules | 14.0 to 11.4 µs |
| `FlatPatch` (**chosen**), which leaves each value to `DocumentWalker`, so the rules are written once | 35.4 to 29.1 µs and 8.2 to 6.3 KB, in `PartitionBench` on 0.6 million products. Inverting was 8% faster in the second run too, so the gain is 10 to 18% |

That is about 15 µs on the budget's scale. **The budget of 8 is missed.** Before the change, the profile had: finding the row 23%, patching 13%, comparing and setting columns 15%,
whole documents 19%, publishing 10% and installing 8%.

## Both together

Old and new ran side by side, on three cores each. Times are in ms.

| Writes a second | Get, p50 | Get, p90 | Get, p99 | Until a write is shown, p99 |
|---|---|---|---|---|
| 12,000, in the first 5 s after opening | 69 to 6.2 | 622 to 819 | 807 to 1,642 | 799 to 1,812 |
| 10,000 | 2.3 to 1.2 | 11 to 3.2 | 30 to 11 | 31 to 38 |
| 16,000 | 3.9 to 1.2 | 22 to 3.1 | 41 to 24 | 41 to 65 |
| 20,000 | 13 to 1.2 | 65 to 6.3 | 108 to 40 | 107 to 129 |
| 22,000 | 9.3 to 1.3 | 56 to 4.4 | 106 to 38 | 105 to 133 |
| 22,000 again | 8.1 to 1.3 | 28 to 4.3 | 64 to 33 | 63 to 82 |
| 40,000, past saturation | 985 to 1.8 | 1,583 to 896 | 1,941 to 1,603 | 1,924 to 1,769 |

So writes are shown later at p99, and a cold copy is slower. Neither cause has been profiled.

## Rows in blocks, and fewer rounds

In a whole cluster a write took 13 to 20 µs, and the collector's threads a third as much again. Most of their time went to marking, and a write left five objects that lived on:
its row, and the nodes above it in a tree that was copied for each view. A miss of the processor's cache costs 300 to 600 ns on these machines.

These are three runs of `PartitionBench` on 0.94 million products, with the versions side by side on busy cores, under G1 with a young generation of 600 MB.

| Option | µs a write | Young pause, median ms | Longest of eight, ms | Changes on the heap, MB |
|---|---|---|---|---|
| The tree | 11.8, 11.9, 11.5 | 21, 25, 18 | 31, 47, 29 | 113 to 130 |
| `RowBlock`s. Also, installing reads no old row, and cells are compared when they are published | 12.4, 12.1, 10.9 | 14, 10, 8 | 23, 16, 15 | 156 to 167 |
| Also prefetch a round's rows, step by step for all its keys (**chosen**) | 10.9, 11.3, 10.3 | 16, 7, 12 | 27, 29, 19 | 167 |

So the blocks halve a pause and save the apply thread nothing, and prefetching saves 8%. **The budget of 8 is still missed.** The blocks cost memory: a row counts as 400 bytes and not 280, so a small heap
indexes changed documents again sooner. A pause also copies twice the bytes, though in few objects. The wrong guess was that the tree's cache misses would go with it; a block has as many.

| Other changes | Result |
|---|---|
| Rounds begin 4 ms apart unless a request waits | Not timed alone. At 19,000 writes a second from six writers there were then 120 rounds a second, with 0.18 ms of fixed cost each, which is 1 µs a write |
| A round takes an eighth of a backlog, or 512 writes | Not timed alone. A round used to take all that was in hand, and a write could wait for two of them |
| Shards sweep their notes at different times of the minute | Not timed. All did so in the same round, and each sweep asks every segment |

In 200 s of steady state, with merges and checkpoints, the longest call on the apply thread took 5.5 ms of CPU. On three real machines, a partition of 1.5 million products took 31,000 writes a second
with that thread 36% busy. A price's p99 was 30 to 65 ms in most seconds, where the aim is 50, and text's worst second was 0.83 s.

## What was not built

| Idea | Why not |
|---|---|
| Gets from the published view, on another thread | They take about 2% of the thread, and pass between its writes. A view has no `KeyHints` and no pending documents |
| Check, cut and hash whole documents on another thread, and read cold rows there | It would take 30% off this thread and nothing off the machine. It is the next step for a feed of whole documents, which costs over 20 µs each |
| Keep every row on the heap | Reading a cold row is 12 to 16% of the thread. It would take 600 MB for 1.5 million products |
| Fill `KeyHints` when a copy opens | It would read every row before the copy serves. Until they fill, searching each segment costs a tenth of the thread |
