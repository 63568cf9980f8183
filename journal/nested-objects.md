# Nested objects

## The problem

Shops keep variants, facet pairs and prices for each group of customers as `nested` objects, and all were refused. OpenSearch stores such a product as a block of Lucene documents,
so one variant's new stock count indexes the product and all its variants again. Here it should cost at most three times what a flat product's does, and a shop without nested fields nothing.

## Where the objects live

| Option | Verdict |
|---|---|
| Lucene's blocks, among the products | Not built. Every bitset and column of the products would be several times as long, for every search |
| Parallel lists in the product's own columns | Not built. Columns sort and flatten a document's values, and text needs postings and lengths for each object |
| A Lucene index for each path in each segment | Not built. The densest numbers, but a segment serves up to 1,000 indexes, so its files would have no bound |
| **Up to eight more indexes in a segment, shared by the hash of the path** | Chosen. One path, as most shops have, has dense numbers. Fifteen share two to a space |

A space is an ordinary segment to the engine, so every query, facet, live column and merge works there unchanged. Each object at a path is counted in a column of each object around it, and those counts survive a merge as they are.
A search turns them into a `Join` of ten bytes a product and variant, in the cache.

A matcher only goes forward, but a window of products spans several windows of variants and may be asked about twice. Finding all matching variants once for each window would be simple, and would make a rare word with a
filter on variants read every variant. So the variants' windows lie on a fixed grid, and a clause keeps up to four matchers.

## The write

`{"variants[sku=A].price": 5}` was a legal name in 0.4.0, so its meaning in an old log would have changed. Conditions make a write's outcome be kept. So there are two new operations, whose `doc` has a path, a key and values.
The write scans the skeleton for the key, patches that object, and copies the row. A path that its parent includes compares the whole skeleton instead, which was not timed.

## Figures

`PartitionBench` with 156,000 products and only one kind of write, under ZGC on four quiet cores, one run each. Products have a median of four variants, and up to 100.

| µs to apply | Flat | One variant |
|---|---|---|
| `add` to the stock | 4.7 | 5.8 |
| `set` | 7.1, of four values | 6.1, of the price |

`Race SERVER DOCUMENTS PORT variants` ran each server with two copies on the same four cores, where a local cluster has only the quick compiler. Products have five variants on average.
The runs were minutes apart on a host whose load changed, and OpenSearch ran once at each size, so differences under a half mean little. The first large run was before [the second pass on searches](search-cost.md#a-second-pass).

| Median ms, or writes a second | 20,000: OpenSearch | shardlog | 400,000: OpenSearch | shardlog, twice |
|---|---|---|---|---|
| A nested filter alone, counted exactly | 12.0 | 3.2 | 9.9 | **16.6; 10.8** |
| Within a category | 12.3 | 3.2 | 7.3 | 9.1; 5.1 |
| Under a `match` | 13.0 | 4.1 | 10.8 | 11.1; 6.3 |
| With `inner_hits` | 12.8 | 6.6 | 12.5 | 12.1; 8.1 |
| Sorted by the cheapest in stock | 13.9 | 4.3 | 12.2 | 10.0; 6.8 |
| Facets with `reverse_nested` | 20.6 | 5.6 | 21.8 | 19.3; 17.2 |
| Their p99 | 67 | 12 | 58 | **192; 126** |
| Loading | 1,957 | 4,640 | 9,058 | **8,072; 7,546** |
| `_update` of all variants | 7,309 | 9,223 | 9,034 | 11,808; 10,651 |
| `set_nested` | | 59,365 | | 81,486; 57,259 |
| A plain `set` of the same product | | 75,528 | | 93,291; 82,685 |

## What OpenSearch taught

Of the first 1,500 generated searches, 245 differed. Ours were wrong in small things: `must_not` lists no inner hits, a sorted inner hit has no `_score`, and the names in a `post_filter` count for inner hits too.
The generator leaves out four shapes where OpenSearch's answer is not worth copying:

- With a `filter`, a nested sort also reads the objects at other paths that include the field.
- A falling sort by `sum` once lacked the hit with the greatest sum. The cause was not looked for.
- `top_hits` of nested objects, in a search with `inner_hits`, fails or lists arbitrary ones. With `track_scores` it fails.
- Within `function_score`, a phrase's words are highlighted wherever they stand.
