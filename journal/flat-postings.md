# Postings, ranking, and what each segment costs a search

## The problem

A text search of 625,000 products took 591 µs, of which sources were 21%. Finding its terms in 18 segments took 16%, scoring 14%, keeping hits 12%, and ruling out 6%.
It matches 43,000 documents, and by arithmetic reads 200 KB in 72 lookups, which allows about 50 µs. Nearly all the rest is waiting for single lines of memory, at about 250 ns each on a busy machine.

A prototype with a second engine for one field's `or` made such a search 2.3 times cheaper. It was not taken, for the reason in [search-cost.md](search-cost.md): every other shape of query would keep the old cost.

## What was built

| Change | It replaces |
|---|---|
| Postings carry each document's frequency and norm, found by its rank in the bitset | A column of norms, and a search among the documents that repeat the term |
| `FlatPostings`: every term of a short field in one hash table, once seeking has cost about as much as building | `RareTerms`, which had only the rare terms of small segments |
| `MaxScoreFilter` tries each term's peaks by their own scores, best term first | Counting overlaps among the peaks |
| `LeadingHits` keeps bare ranks, and reads the other keys of the last hits only | Reading all keys of about five times as many |
| `TermLookup` takes each step for all segments before the next | One segment's waits after another's |
| A field's lengths stay on the heap; a draft reads a `bool` from its terms; windows start at 1,024 documents and grow eightfold | Reading norms from the files at each death; opening the clause for each hit; 4,096 and twofold |

## Figures

Processor time in µs by `PartitionBench`: 625,000 products of `storefront-half.json` as one of three partitions, 15,000 writes and 1,200 searches a second, sources and building included.
Each pair ran at once on four cores of a busy machine. Kinds that a change does not touch differed by up to 4%.

| Before; after | `text` | `filter` | `sorted` |
|---|---|---|---|
| All of it, three pairs | 540; 447 | 310; 315 | 298; 303 |
| | 556; 433 | 320; 302 | 308; 292 |
| | 624; 471 | 358; 340 | 349; 318 |
| Flat postings for large segments alone, one pair | 446; 418 | 298; 310 | 273; 276 |
| `LeadingHits` alone | 458; 422 | 317; 297 | 304; 274 |
| `TermLookup`'s overlapping alone | 425; 411 | 274; 277 | 253; 261 |

The other changes were not timed alone. **So `text` gained 1.2 to 1.3 times, and `filter` and `sorted` next to nothing. The aim was 2.6.**
On a quiet machine, with these and the facets' rows, the search workers of `storefront-half.json` took 4.6 to 4.75 cores against 4.8 before, though they now served nearly all queries and not four fifths to nine tenths. Their budget is 2.0.

The real catalog of Amazon's ESCI sample was repeated to 142,000 products in 17 segments, and searched for 630 queries of ESCI and WANDS, once. Totals, hits and scores had equal digests.

| µs, before; after | First pass | Third pass |
|---|---|---|
| `match` of the title | 344; 345 | 263; 250 |
| `multi_match` of three fields | 1,156; 1,062 | 595; 312 |
| At 75%, with a filter | 1,229; 995 | 467; 293 |
| `most_fields` | 1,215; 975 | 689; 607 |
| `cross_fields` | 1,372; 1,102 | 946; 518 |
| `and` | 428; 194 | 77; 73 |
| A phrase | 312; **369** | 173; 158 |
| Fuzzy words, 200 queries | 7,874; 7,669 | 971; 960 |
| From hit 2,000 | 13,934; 9,625 | 12,984; 11,445 |
| A wildcard | 439; **476** | 496; 377 |
| By price | 318; **325** | 222; 171 |
| By two ratings | 357; **375** | 298; 254 |

A first pass pays for building, which an indexer does on another thread.

## What it costs

By arithmetic, flat titles take about 140 bytes a product, and a frequent term's postings 2 bytes more for each of its documents. Both are in the cache.
A field with over 48 different words a document stays out unless its segment is small: descriptions would take 850 bytes a product.

## Wrong guesses

- Scoring too many documents was not the cost. A search scores about 820, and reads 2,900 peaks, in 28 windows.
- Small segments were not either. With every segment under 20,000 documents left out, which was two thirds of them, the mix was 10% cheaper, and 17% with variants.
- Flat postings gain little once each word is in the cache anyway. They spare first uses, and the cache's overhead for each term.
- Reading the start of every segment's cached value at a search's first use of its key, so that those waits overlap too, gained nothing: the mix took 632 and 628 µs without it, and 644 and 626 with it. With variants it was 4 and 10% dearer. It was left out.
- Keeping lengths on the heap first dropped the check for a keyword with no column, and its searches failed. The index's own tests passed, and `ScoringTest` did not.

## What is left

No step of a text search is over 6% now. Not built:

| Idea | By estimate |
|---|---|
| One loop for matching, counting and ruling out, which copies no bitset | 13% of `text` |
| A term's live prices side by side, in the order of its postings | 20% of `filter` and `sorted` |
| A first bar from the rarest word's best documents | 6% of `text` |
| Quicker first uses of a description's word, which are 8% of the mix with variants | Half of that |

`RankedSearchTest` compares first hits and drafts with a ranking of all matches, on two partitions that keep changing. It failed with each of four parts broken.

A tester, a model, compared hits, scores and their order with 0.6.0 on real processes, for many kinds of scored query with sorts, deep pages and points in time, between rounds of writes. They were equal.
