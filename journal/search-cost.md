# What a search of one partition costs

## The problem

For `storefront-peak.json` to fit its machines, the mix of searches may take 650 µs on a partition of 1.5 million products. It took 2,061, and left 290 KB to 1.4 MB of garbage.
In a running cluster, 27% went to matching, 26% to sources, 24% to aggregations and 11% to the survey.

## Options

**A second engine on images.** A prototype kept an image of each segment's hot fields, and ran a few shapes of query on it in one loop.

| Products | 0.61 M | 1.53 M | 2.47 M |
|---|---|---|---|
| The engine of 0.4.0, µs for the mix | 1,064 | 2,061 | 3,108 |
| On images | 379 | 850 | 1,156 |

It had no `multi_match`, `and`, phrases, `search_after` or facets of several values, its fields were fixed, and it gave wrong facets across partitions.
By arithmetic, a whole image of the descriptions would also take over 1 GB a partition.

**The same ideas inside the one engine,** each behind an interface that was there already. This was chosen. It gains less than the prototype, but for every shape of query.

| Change | Why |
|---|---|
| One row of the cache for all segments | A map for each segment cost about six waits for memory, for each term in each of 25 segments |
| Borrowed arrays, and one copy of the sources' dictionary | Each reader of a column made 6 KB of arrays for each segment |
| Each document's remembered bucket, and counts in bytes | A facet read an ordinal, looked up its shared number, and counted into 800 KB of new ints. Searches fill the array as they go, so nothing waits for an image to be built |
| A sketch of wide columns, with 8,192 grades | A price is 8 bytes, and a search that matches 7% touches nearly half of their cache lines. The scale is fitted to distinct values less outliers, since one price of zero would otherwise stretch it over 1,000 powers of two |
| Norms beside short postings, and exact bounds | A term in under 128 documents of a segment was bounded as if one had no length, so all were scored |
| `minimum_should_match` in bits | It listed the union of all terms, and counted each document |

## Figures

Processor time in µs, survey included, by `PartitionBench` with 5,000 searches a second, under G1, on Lucene's postings, and without a gateway. The old engine is fac3efa6, and the new one is that with these changes.
The host was overloaded: the old engine took about twice as long as above, and one build varied by up to 30% between runs. Each run timed only 2 to 4 s of the scenario.

| 1.56 million products, in turn | Mix | text | facets | filter | sorted | Garbage, KB |
|---|---|---|---|---|---|---|
| Old | 4,162; 3,459 | 2,310; 1,885 | 15,055; 12,537 | 1,656; 1,431 | 1,514; 1,255 | 495; 448 |
| New | 2,474; 2,331 | 1,702; 1,675 | 7,474; 6,776 | 1,300; 1,224 | 1,123; 1,138 | 305; 317 |

That is 1.5 to 1.7 times, or **1,230 to 1,390 µs on the budget's scale. The budget of 650 is missed,** and so is the prototype's 850.

Each change was timed on top of those before it, at 0.625 million products.

| Change | Mix | text | facets | Garbage, KB |
|---|---|---|---|---|
| None | 2,071 | 1,488 | 6,669 | 351 |
| One row for all segments | 1,845 | 1,200 | 6,110 | 348 |
| Borrowed arrays, one dictionary | 1,930 | 1,268 | 6,449 | 265 |
| Remembered buckets. The host was a third slower in this run, as `text` shows, so facets gained about a quarter | 2,217 | 1,701 | 6,623 | 213 |
| Sketches | 1,504 | 1,240 | 4,013 | 215 |
| Norms, bounds and vector loops, run beside the row above | 1,375 to 1,343 | 1,136 to 1,085 | No change | |

| Other shapes, both engines at once on the same cores | Old | New |
|---|---|---|
| `multi_match` of two fields at 75%, in stock, with facets | 14,313 | 7,141 |
| `and` | 1,179 | 1,132 |
| Fuzzy words | 52,587 | 50,159 |
| A phrase in descriptions | 3,487 | 3,681 |

On separate cores, the last three were 12 to 37% slower with the new engine, and applying was 54% slower in that run too. Applying also cost more in most other runs of the last build at this size, and less in both at the larger one.
The likely cause is whether one large merge is installed within the timed seconds, but that was not shown. Facets of several values, thousands of fields and a real catalog were not timed.

## Wrong guesses

- Norms beside the postings were the prototype's first idea, and gained 4% of a text search. Peaks had already ruled out most documents.
- A quarter less garbage, and one dictionary for all segments, gained nothing that the searching thread could measure. The collector's share was not timed.
- Gathering and counting in one loop gained at most 2%, within the noise, and was left out.

## The roofline, and what is next

A faceted search matches about 106,000 documents, and so touches most lines of three arrays that have 8 bytes a document together, where they had 14. That is about 10 MB, or 1 ms at 10 GB/s, and 170 µs of the mix.
The rest of the mix reads under 1 MB. So memory allows about 300 µs, and the profile is now flat:

| Share | Step | Next |
|---|---|---|
| 33% | Facets | Count a histogram by grade, and map grades once. Narrower codes for common brands |
| 18% | Ruling out, scoring and ranking | Note the documents with two terms while matching, and not in a second pass over the bitsets |
| 12% | The survey, of which 40% loads terms of new segments | Statistics that the gateway keeps |
| 9% | Filters on columns | The most selective first, and sure grades kept without reading their values |
| 8% | Two sources | Far more where there are few partitions. Mapping the file was not tried |
| 7% | Opening matchers and translating | Fewer small segments |

## A second pass

`PartitionBench` at 1.56 million products, under G1 on huge pages, on a faster machine than above. The builds before and after ran at once on the same four quiet cores. Two builds with the same code for a search differed by 6% in that way.

| µs | Before | After |
|---|---|---|
| The mix, twice | 997; 775 | 839; 673 |
| text | 734; 577 | 661; 532 |
| facets | 2,933; 2,299 | 2,520; 2,056 |
| filter | 497; 372 | 370; 279 |
| sorted | 448; 336 | 297; 226 |
| `shop` | 6,740 | 4,581 |
| `and`; a phrase | 527; 2,280 | 528; 2,304 |
| Fuzzy words | 30,574 | 18,838 |

The mix gained about 15%. On the budget's scale that leaves 1,050 to 1,200 µs, so **the budget of 650 is still missed.** Only the last change below was timed alone. The others' figures are shares of profiles, each of one run.

| Change | Gain |
|---|---|
| Bits for a range that searches repeat, which the writer keeps up, and grades that are sure kept without their values | Filters on columns went from 9.5% of the mix to 4.8% |
| A fixed number of remembered buckets for each document of a facet with several values | Such a facet went from 45% of `shop` to 25% |
| A hash table of each small segment's rare terms, with their norms | Loading terms and their peaks went from 6.4% to under 2%, and the lookups cost 2.7% |
| Whole counts for up to 4,096 buckets, and one check in the loop for more | 7.1 and 0.9% became 4.7 and 2.1% |
| Ties of a facet settled by four bytes, a segment's place in the cache kept with it, and the sample matcher used again | Aimed at 8% of a small cluster's searches. Not timed there |
| Each segment remembers the spellings of a fuzzy word, which the survey and the search both sought | 38% of a fuzzy search |

- Listing bits without the empty words, and eight at a time, gained nothing that showed: 8.6% before and after.
- The first facet of several values gained under a fifth. It unpacked codes into an array, and counted all its padding in one byte, so each count waited for the last.
- A facet's gathers are 17% of the mix, and by arithmetic run at about 17 GB/s. Only fewer bytes would help. Keeping counts for each common word would save about 9%, and was not built.
- In a cluster of small partitions, reading sources is 23%: 9 for zstd with a cold dictionary, and 5 for the system call.

## A third pass, which kept nothing

`PartitionBench` at 1.56 million products, under G1 on huge pages. With `partitions=1` a search reads all 20 sources, and the mix takes 1,130 µs, as on real machines. As one of 13 partitions it takes 794.
Of the 1,130, sources are 23%: 10.5 for zstd, 6 for the system call, 2 for finding a changed row, 1 for joining, and under 1 for the checksum. Aggregations are 26%, ranking and scoring 24%, and the survey 7%.

Three changes were built, and each ran at once with the build before them. Runs timed 6 or 8 s, and all but the two marked quiet shared busy cores.

| Change | The mix in µs, before and after | Its step's share of the profile, % |
|---|---|---|
| A cache of checked, decompressed texts, of 128 MB, which admits a text at its second read | 1,133 and 1,138. Quiet: 1,130 and 1,034 | Sources: 23.0 to 22.5, and 22.2 to 21.1 |
| The same, as one of 13 partitions | Quiet: 794 and 801 | Sources: 8.7 to 8.6 |
| Decompressing right after a copy of the dictionary, so that zstd calls no `memmove` for its pieces | 1,266 and 1,293 | zstd: 12.0 to 8.9 |
| That, and reading the keys of a batch's best hits together | 1,058 and 1,060 | zstd: 10.3 to 8.0. Choosing hits: 7.9 to 7.3 |

- By the profile, the cache spared up to a quarter of the reads, and its lookups and admissions cost most of that. Only `sorted` gained in every run, by 6 to 25%.
  The one good run is mostly noise: its facets gained 6% too, though sources are under a tenth of their cost.
- The copy of the dictionary saves 2 to 3% of a search by the profiles, which no total showed. It takes 110 KiB for each dictionary and thread, off the heap, where the indexer's pool does not count it.

None was worth its memory and code. They are in the history as "Keep the texts of frequent hits decompressed", "Decompress a short text right after a copy of its dictionary" and "Read the keys of a batch's best hits together".
Even free sources would leave 870 µs, so **the budget of 650 is still missed,** and cannot be met there alone. Mapping the file, fewer bytes for facets, and the cost for each segment and term were not tried in this pass.

## A fourth pass, from a profile at full size

In a cluster of 13 partitions and 78 indexers of 6 cores, a search cost a partition 950 µs. Of one indexer's 5,086 samples, aggregations were 35%, and their three gathers alone 16%.
Scoring and the survey were 9% each, ruling out 10%, listing bits 7%, and sources 3.5%.

Each pair of builds ran at once on the same four quiet cores, once, for 15,000 searches of 1.56 million products. The rest of the machine was busy, and a build's cost varied by 45% between pairs.

| Change | text in µs, before and after | The mix |
|---|---|---|
| A listed document's frequency lies beside its norm, and is not sought | 794 and 778 | 1,070 and 1,048 |
| Ruling out skips the counts of overlaps that cannot matter | 814 and 796 | 1,113 and 1,119 |
| The few documents of a nearly empty window are sought many words at a time | 588 and 568 | 772 and 767 |
| All three | 763 and 718 | 1,012 and 996 |

So a text search gained about 6% and the mix 2%, and **the budget of 650 is still missed.** Each change alone is within the noise: kinds that it does not touch moved by up to 3%.

That cluster refused searches while every indexer had 0.7 to 2.4 idle cores, and its three ordinary workers go back to the loop after each task. So a worker for three cores in four took the place of one in two. [The figures](cold-indexers.md#the-first-searches-of-a-large-catalog) are of one small run.

## A fifth pass, at facets

The aim was to halve the cost, and **it was missed: the mix gained nothing.** Each trial was switched on for a random half of the searches of one process, on busy cores. The halves have different queries, which is worth about 2%.

| Trial, µs without and with it | facets | `shop` | A category's page with facets |
|---|---|---|---|
| Gathering and counting in one loop, where over one document in 20 matches | 3,266 and 3,125 | 5,934 and 5,808 | |
| Keeping each common term's counts for a segment, and counting only the documents that differ from its | 3,339 and 3,148; 2,882 and 2,703 | 6,232 and 6,320 | 1,239 and 1,304 |

Neither was kept. The second is in the history as "Count facets from the kept counts of a common term".

It was a wrong guess that a quarter of the documents would cost a quarter. Alone, three facets over a million documents took 113 µs at 0.3% of them, 520 at 1%, 582 at 3%, 1,078 at 10% and 1,417 at 30%.
Sparse matches each wait for memory, about 15 ns, while dense ones are read ahead. The price's histogram changes with every write, so it had to read every match anyway.
Touching the lines in order first, and reading four stretches at once, gained nothing overall.

Two small changes were kept. A facet on a field that few documents have now passes over the others by a bitset: looking them up was 14% of a search with one such facet, and was not timed again. Facets also reuse the thread's window, which is an eighth less garbage.

## A sixth pass, at ruling out

At full size a search cost a partition of 1.65 million products 870 µs. Loops over bitsets were two fifths of the samples, and ruling out and scoring a sixth.
Each trial was switched on for a random half of the searches of one process, independently of the others, at 1.25 million products as one of 12 partitions. Vectors were held to AVX2, and the cores were shared. Each is one run, whose halves differ by about 1% for the mix.

| Trial | The mix | Kept |
|---|---|---|
| Peaks are looked up in the other terms, in place of bitsets of all overlaps. A text search scores 340 documents in place of 570 | -2.1%; text alone, in a longer run, -8.1% | Yes |
| A window is not counted just to learn that it has many, or before it is listed | -2.9% | Yes |
| A window is not cleared before it is overwritten | -0.6% | Yes, since it is less code |
| Windows half as long; two or four times as long | +5.3%; -2.1% | No. Longer ones multiply what phrases and functions must reserve |
| Planes only from two matches a word | -0.3% | No |
| All 16 counts of the planes in one scalar loop | A histogram: -1%, and +20% with AVX-512 | No |
| Four hits and one source, in place of nine and five. It only shows what those cost | -8.8% | No |

The first also took a query of 20 words from 4,032 µs to 3,324, and changed five other shapes by -5 to +2%.
With both builds at once, the three that were kept took the mix from 749 µs to 708, and a mix of dearer texts from 834 to 779 and from 650 to 561. Their hits and scores were the same for 23,800 searches of a partition at rest.

Keeping a faceted search's bitsets for the thread's next took its garbage from 433 and 457 KB to 206 and 232, which is a quarter of the mix's. Its time moved by -11 and +2%, so no gain is shown there. A thread keeps up to 2 MB more for it.

Counting a term's live documents is a tenth of a text search. It is the first reader of each bitset, so by arithmetic most of that is a wait for memory, which a kept count would only pass on to matching. **The limit of 300 µs is still missed by over twice.**
