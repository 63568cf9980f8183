# Applying: read once, and keep the rows

**Problem.** A write cost each copy 17 µs, against a budget of 8 and a roofline of 3. That was 3.5 of the 23 cores of `storefront-half.json`. [Trimming](apply-thread.md) had missed twice.
An earlier prototype had gained 12% by not walking a document twice, 5% by installing merges by hashes on the heap, and 76% on a copy that took a leader's decisions.

**Result.** A write takes 0.55 to 0.61 of what it did. **The budget of 8 is missed:** on the scale of 17 that is about 10, and in a small cluster, where it was 0.68, about 11.5. Inverting and merging gained nothing.

All figures are µs of processor time on three cores of a busy machine, whose speed drifted by a fifth. So versions ran side by side, and inverting, which hardly changed, shows the drift.

| `PartitionBench`, from an empty folder | Before | After | Inverting, before and after |
|---|---|---|---|
| 312,000 products, three runs | 15.0, 15.8, 14.4 | 8.3, 8.9, 8.7 | 118, 128, 115; 123, 125, 120 |
| 625,000, before the last three changes below | 16.5 | 10.1 | 103; 106 |
| 234,000 with variants (`shop-day.json`) | 16.8 | 9.6 | 231; **257** |

Garbage fell from 8.8 KB a write to 6.3, and with variants from 14.8 to 8.3. With variants, merging a document also rose, from 49 to 56. That was one run, with other changes to segments in it, and was not traced.

In a cluster of one indexer and 200,000 products, at 7,000 writes a second, all nodes shared the three cores. The apply thread took 21.1 before, 17.9 with the first change, 14.2 with the first four, and 14.3 with all. The collector's threads rose from 0.7 to 1.9. Those are single runs.
Its profile had the shape of the benchmark's, with all of it slower.

## Where it went

Of 15.5 µs: finding the row 18%, half of that in `pread`; a patch 12%; checking, counting, cutting and comparing whole documents 25%; setting the row and columns 10%; publishing 10%; installing 8%.

| Change | Gain by itself |
|---|---|
| **One pass over a source** (`ParsedSource`) for its check, count, cut and changes, with fields found by the bytes of their names. Patches use the same cursor | 15.5 to 11.2. About 2.5 came from whole documents and 0.7 from patches |
| **Marks** in a segment's file, so that a merge's unchanged documents move unread; and a column's changes in one array | 11.9 to 11.3, the two together |
| **Kept rows.** Each refresh and merge dropped the rows that it had in hand, and the next write read its row from the file | 11.9 to 10.4, as a prototype that began with none |
| Short names and strings without a loop | 1.09 and 1.27 to 1.09 and 0.87 a patch, in a loop of its own. Within the noise in the whole |
| No streams in a round, and no text read for a deletion's version | They were about 7% of the small cluster's profile, and its next run showed no gain |
| Escapes decoded without a parser | Not shown: reading a real product took about half of the old time, before it and after |

The real products were ESCI's 6,764, with dynamic fields. All took the single pass, and had the old cut.

## What failed

| Idea | Result |
|---|---|
| Read a batch's cold rows together, before its writes | 12.4 to 13.7, or 4% worse after the drift |
| Touch all columns' cells before publishing any | 11.3 to 11.2. The misses did not overlap, since a column has about four changes in a round |
| Rounds of 312 writes, not 125 | About 4% after the drift. Not worth showing prices later |
| A young generation of 24 MB; compact headers | 12.0 to 12.2 and 12.1. The wrong guess was that garbage empties the cache |
| Inlining 15 levels deep, not 9 | A patch alone took 0.96 and not 1.4, and the whole no less |

| Not built | Why not |
|---|---|
| Folding a hot key's writes | Its row is in the cache, and its cells are already set once in a round |
| Live values out of JSON | It needs a new form of rows. Splicing a skeleton is 4% of what is left |
| Mapping the files of sources | It [gained nothing](checked-reads.md) before |
| Taking a leader's decisions | Copies would depend on each other. It is the one known way well below 8 |

## What it costs

- Kept rows take about 270 bytes of heap a document, up to 15% of it, and only what is free beyond the caches' whole share. A copy that has just opened has none, and gets them as its segments are replaced.
- Marks take 16 bytes a document on the disk, and as much heap while a segment is written. A file of an earlier release has none, and is installed as before.
- A source that is not usual is read in part, and then by the parser. Those are sources over 128 KiB, and those with dotted or unmapped names, exponents, copies, completions or n-grams, or nested objects within others.

## The same verdicts

`OddLogTest` pins sums of outcomes and sources that the old code gave for odd writes under each level of rules. Once, 900,000 more such writes were run through both, with the reasons of rejections, and all agreed.
`ParsedSourceTest` compares values, cuts and changes with the parser's.

One trap: **which nested patches take the fast path is part of the rules.** Any other has its whole document checked again, and that may hold a value which only earlier rules took. So that path still takes just ASCII, though its cursor could do more.

## What is left

Columns are 22% of a write, mostly misses of the cache, and two of a price change's three cells are never searched. Columns that are made from rows on first use would save about half of that.
Fetching rows takes 15%, whole documents 13%, patches 10% and installing 10%.

Inverting and merging were profiled, and only counting an ASCII text's bytes was changed. Compressing texts is 14% of the two, and files 10%, of which about half is for files that live for an instant. The rest is spread thinly.

## What a tester tried

A tester, a model, sent the same 15,000 or more odd writes to real clusters of the earlier code, and to ones that changed to this code halfway. Outcomes, sources, filters, sorts and facets all agreed with the code just before these changes. From 0.6.0 they differed only where 0.7.0 means to: in versions after a deletion, and in refusing to sort huge whole numbers as doubles.
Two copies with heaps of 256 MiB each matched a model after half a million changes, kills and an emptied disk, once on the files of 0.6.0. The kills were not timed to hit an install.

A merge's marks are not counted in the heap's plan, and neither are its places and keys. That did no harm with 2 million small documents in 256 MiB under price changes. Larger merges were not tried.
