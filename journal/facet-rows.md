# Counting facets by rows, planes and tallies

## The problem

Facets were about two thirds of a faceted search, and half of a shop's search with tags. Each facet read its own array for every match, and a search that matches 7% of the products touches most lines of each.
A keyword that had changed in one document lost its quick path, and ranges and booleans never had one. In a cluster a fifth to a quarter of the rounds were recounts.

Two prototypes had shown the way. One packed a brand, a category and a price's step into four bytes, and halved a faceted search. The other had rows of 12-bit codes, bit planes for the histogram, and tallies of common words, which together took 40% off a shop's search.
Both gave up when a keyword changed, and neither served recounts.

## The design

All of it is [derived](derived-structures.md), and replaces the remembered buckets and the histogram's use of the sketch.

| Part | Choice | Why not otherwise |
|---|---|---|
| Rows | One for the keywords that a search counts together, with as many bits and slots as the segment needs. A set that is seldom repeated falls back on a row for each keyword | The prototypes let rare terms share codes, and counted again when a shared code reached the last bucket. In a real catalog the top brands of a query are often rare ones, so codes are exact |
| Keywords that change | Rows keep the built terms, and changed documents are read from the columns. Once one document in 32 has changed, the keyword gets rows of its own that follow it | Rows that follow cannot have tallies, since a document's old terms would be needed to take it out |
| Numbers | A byte for each document's class, and four planes for the 15 commonest. It serves histograms, dates, ranges, booleans and terms of numbers | In the rows, a price would change them all the time. A histogram needs every match anyway, which planes count without listing |
| Tallies | A common word's matches in a segment, and their counts. A search reads only the rows in which it differs | A word's postings alone would be off by its dead documents and by "in stock", in every search |
| Buckets | An indexer leaves out those far below the last one shown, and sends up to 256 where all counts are tiny | A fixed 70 was too many for large searches, and never enough for small ones |

## Figures

**The goal of three times for a whole search was missed.** All figures are µs of processor time, from a machine with a load of about 65 on 32 cores, where a scattered line of memory cost 19 ns and one in order 3.4. Both builds ran at once on four cores.

`PartitionBench` under the scenario's writes, at 150 searches a second of each kind. Searches pay for all building there. "After" has the flat postings and nested summaries too.

| Three runs | Before | After |
|---|---|---|
| 860,000 products: `facets` | 2,180; 1,967; 2,042 | 1,656; 1,541; 1,578 |
| `shop` | 3,920; 3,745; 3,740 | 3,723; 3,124; 3,497 |
| 470,000 with variants: `facets` | 1,338; 1,267; 1,463 | 800; 850; 887 |
| `shop` | 3,705; 3,468; 4,081 | 1,638; 1,639; 1,692 |

With only the aggregations exchanged, their part of that mix fell from 2,080 to 1,284 at 860,000 products, and from 537 to 445 at 156,000, in one run each.

| Rows read by a mean search of 860,000 products | Matches | With tallies | Counts added from tallies |
|---|---|---|---|
| `facets` | 58,000 | 7,000 | 47,000 |
| `shop` | 45,000 | 17,000 | 23,000 |

The real catalog was 6,764 of Amazon's ESCI products, drawn 239,000 times with made-up prices, under the ESCI and WANDS queries. Copies make it kinder to tallies than a large catalog would be.
This is the third pass of one run, and the answers were equal.

| Whole search | Before | After |
|---|---|---|
| No facets | 335 | 301 |
| Brand, colour, categories and prices | 2,024 | 931 |
| The same for words in titles; for all of the words; for all products | 1,111; 101; 5,566 | 431; 77; 483 |
| Ranges and a boolean | 2,035 | 396 |
| Three keywords within a filter | 1,774 | 850 |
| While brands, states and prices change in place | 2,544 | 1,694 |
| A random set of seven keywords | 1,648 | 933, but **3,726 against 2,690 in the first pass** |
| **A histogram whose interval never repeats** | 723 | **1,076** |
| `stats`; facets within buckets; a keyword with a term for each product | 694; 2,346; 3,943 | 735; 2,280; 4,041 |

A real cluster had two partitions of 200,000 products with variants, and 110 searches a second, on four cores in all. One run each; both refused 2% of the searches, and those that were replayed were right.

| | Before | After |
|---|---|---|
| Rounds that were recounts | 18% | 8% |
| Those that asked for all buckets | 6% | 0.2% |
| Aggregating, in each round | 510 | 350 to 430 |
| Cores of search workers | 0.44 | 0.38 |

## What each change gained

Rows, planes and tallies were not timed apart. These are shares of single profiles, but for the first.

| Change | Gain |
|---|---|
| Planes as four arrays, in loops that the compiler turns into vectors | A kernel took 9.5 ns for 64 documents as one scalar loop, and 2 to 3 in vectors. Without AVX-512 it took 6 to 9 |
| Ordering by count and eight bytes of the key, with fewer buckets | Choosing went from 8.1% of `facets` to 5.7% |
| A tally is made once going without has cost as much, and not at its second use | Making them went from 5.8% of `shop` to 3.3%. Thousands of words are common in descriptions |
| Reading a new segment's terms in order | 2.8% of a small partition's search became 1.7% |

## Wrong guesses

- Reading an eighth of the rows was expected to make keywords several times cheaper. But the rows that are left are scattered, and each costs nearly six times a line in order. A segment's tally of brands also has almost a count for each document.
- The planes' first loop was thought to wait for memory. It was as slow when warm.
- Tallies were renewed when two reviews in a row differed from them. Searches that need two words of three then replaced good tallies with poor ones, so a narrower search now has no say.

## What is left

The profile is flat. A third of a shop's matches come from queries that need several of their words, which no tally is near, and their rows wait for memory.
In small partitions the cost is each segment's lookups and each bucket's key, so fewer segments would gain most. Tallies could skip the counts of rare brands by a bound, for an estimated tenth of the facets.

`RepeatedFacetsTest` failed with each of seven mechanisms broken: taking rows out of a tally, unknown rows in a tally, changed documents in built rows, later changes in live rows and in codes, and the refreshing of rows and of planes.

A tester, a model, found [wrong-1290](bugs/wrong-1290.md) and [wrong-1291](bugs/wrong-1291.md) on real processes. Otherwise facets equalled those of 0.6.0, also of floats at edges, dynamic numbers and nested objects. Under 2,000 writes a second, each bucket's count equalled that of its documents as read from the columns.
