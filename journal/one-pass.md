# One pass for a search

**Problem.** Stock Lucene reads a column one document at a time, runs the query again for aggregations, and cannot skip while it counts exactly. Values that change in
place also make its points wrong, and its sorts lean on those.

| Option | Verdict |
|---|---|
| Lucene's queries and collectors over live doc values | The prototypes found it no faster than stock |
| Fast paths for the scenario's four queries | Not built: any other shop's query would fall off them |
| **A small tree of matchers over windows of documents, with Lucene for the other leaves** (c2ee9d66) | Chosen |

## Figures

Mean ms of one thread's CPU, 5dd18ee against 9626fee3, on the same segments, with the survey and without sources. The machine had a load of about 100 on 32 cores, so each query counts at
its best of two to four passes. That leaves out the first reading of a term: single passes gave 1.4 to 1.9 for `text`. The new code ran with 50,000 changes a second,
and 37% of the prices changed since their segments were built. The old had none.

| 2.5 million retail products, 24 segments, 15% dead | Old | New |
|---|---|---|
| `text`; counting only 10,000 | 5.8; 2.4 | 0.63; 0.66 |
| `facets` | 138 | 5.8 |
| `filter`; `sorted` | 1.8; 2.7 | 0.50; 0.53 |
| Text, and a facet of 12 tags a product; nested facets | 45; 164 | 16; 18 |
| Text with two live filters; 1,000 hits | 7.6; 10 | 2.0; 3.6 |
| One numeric code; one keyword; a prefix | 0.23; 0.035; 1.1 | 0.20; 0.012; 0.95 |
| Everything by date; by name | 0.62; 1.0 | 0.52; 0.57 |
| **Slower:** everything unsorted; cheapest first; by stock and price | 0.35; 0.95; 2.7 | 0.58; 1.7; 3.4 |
| **Slower:** a count in stock; a price range alone; one price | 0.57; 0.85; 0.23 | 2.1; 2.7; 3.1 |

| ESCI's 6,764 products, drawn 500,000 times; ESCI's and WANDS's queries | Old | New |
|---|---|---|
| `match`; with `and`; a phrase; fuzzy | 1.2; 0.45; 0.46; 9.9 | 0.25; 0.08; 0.25; 7.7 |
| `multi_match` of four fields; with an exact total; with five facets | 4.2; 15; 32 | 0.90; 0.94; 8.7 |
| `cross_fields`; `most_fields`; 75% of the words; with a phrase's boost; sorted | 5.1; 4.9; 3.9; 13; 3.6 | 2.1; 1.8; 1.9; 2.4; 0.94 |

| 250,000 products with 15 of 4,000 fields each | Old | New |
|---|---|---|
| Two filters; twenty facets | 0.36; 9.3 | 0.09; 5.8 |
| **Slower:** a range alone; a sort | 0.32; 0.71 | 0.77; 0.88 |

The prototypes had 1.0, 2.6, 0.04 and 0.02 for the first four. Text is ahead of that, and the others are not. A quarter of `facets` is waiting for memory in three columns. Packing facet
fields into one word was not built, since it fits only the facets that a shop happens to ask for together.

## Sorting segments

Sorted by category, at the same time and on the same code: `filter` 0.23 for 0.43, `sorted` 0.24 for 0.44, and `text` and `facets` no faster. That is 7% of the scenario's mix, before
sources and messages. It would need a rule for choosing the field, and a sort in every merge. Segments stay unsorted.

## What I got wrong

- One bound for each term left 41% of a text search in scoring, since a single short title sets it. Setting each term's best 3% apart fixed that.
- A loop that went backward through each 64 values took 4.5 ns a value, and 1.7 forward.
- Columns were first loaded whole by any search that touched them, while the other lanes waited. They now load once the files have cost as much.
- The cache had one lock for misses. On a starved machine searches waited up to 729 ms for it.

With the peaks left out of the rivals, `GeneratedSearchTest` fails. It also found that the sample for a keyword with many values was sized by its values, and so was inexact too early.

## Checked reads

They were a quarter of a busy indexer's samples. On one indexer with 500,000 products, 15,000 writes and 700 queries a second, they were 18% once searches read decoded postings and columns.
Half of that was Lucene reading the norms again for each term that it wrote, whenever one document of a small segment lacked the field. `NormsOnceCodec` left 9%, with the
checksums of writes, and the indexer went from 2.6 cores to 1.9 (one busy run each). Four of those nine points are system calls for rows and sources. I did not try a mapping for them again:
an unreadable sector would then be a signal, and not a failed read.
