# Filtering and sorting by nested objects without a join

## The problem

Among products with variants, "in stock" and "cheapest first" each went to every match's variants. In a prototype's profile that join was half of a text search
with facets, and nine tenths of a category's listing. `shop-day.json` took 11.9 cores of search workers, and failed 23% of its queries.

## Options

| Option | Result |
|---|---|
| The writer keeps each summary up, as it does `HotRanges` | The prototype did. Applying cost 3% more, on the one thread that limits a partition, and for summaries that nobody read any more |
| Searches refresh a summary from each column's recent changes | **Chosen.** It is a `Derivation`, so it is counted and evicted like the others. Refreshing is about 2% of the searches' time |
| Summaries only of ranges of numbers | The prototype's. Shops filter variants by colour and size too, so a summary here runs the query's own clauses: terms, ranges and `bool`s of those |
| A summary for every filter that comes | Not built. Each price range would make a row in the cache, and each summary that exists is refreshed for every change. `Habits` counts 16 candidates for each path, and only conditions and mixtures that repeat get one |
| A grade of two bytes for sorts, in place of the number | Not built. Every hit that is offered would then need a join |

A range whose ends vary gets 64 bands of about equal counts, and a parent has a bit for each band that it has a value in. Only a parent with values in the two outer bands, and none between, is joined.
A single value, or a range within one band, is left to the children's `ValueIndex`, since a summary would have to be read whole for a rare match.

A summary has the newest values, which a search's view may not. So the search reads it, then asks which children have changed since its view, and joins their parents.

## Figures

Processor time in µs by `PartitionBench`: 390,000 products of `shop-day.json`, 10,000 writes and 300 searches a second, sources and building included. Each pair ran at once on four cores of a busy machine,
whose speed varied by 40% between pairs.

| | `shop` | `filter` | `sorted` |
|---|---|---|---|
| Summaries alone: the same build without and with them, one pair | 2,376; 1,405 | 764; 511 | 1,227; 404 |
| Before these, [flat postings](flat-postings.md) and the facets' rows, three pairs | 3,536; 3,520; 3,377 | 1,019; 1,011; 910 | 1,587; 1,352; 1,563 |
| With all of them | 2,248; 1,886; 1,577 | 842; 783; 613 | 678; 552; 448 |

The prototype gained 2.8 times on `filter` and 8.9 on `sorted`, and this gains 1.5 and 3. Its partition was twice as large and read fewer sources. Here sources and the cost of each segment are most of what is left.

## Checks

`SummarizedSearchTest` compares a finder that has summaries with one that joins, on two partitions, with three threads, on old and new views, while writes and merges go on.
It failed with each of these broken: the correction of filters, that of sorts, and the lowest band's check.

A tester, a model, found filters and sorts equal to those of 0.6.0 on real processes, two levels deep too. While variants changed, each search that held a summary against a join of the same view agreed, also with a heap of 256 MiB.

## Not covered

Sums and averages, sorts by keywords, two varying ranges, and conditions with phrases, prefixes or `exists` still join.
