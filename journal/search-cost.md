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

By `PartitionBench` at 0.625 million products, on a busy host, the first four changes took the mix from 2,160 to 1,478 µs.
