# Halving a query in a real cluster: a miss

**Problem.** In `storefront-half.json` search workers took 4.4 cores against a budget of 2.0, and a search cost far more there than in `PartitionBench`.
The aim was half the processor time for a query, end to end. **It fell by about a tenth, and the workers' part by a fifth.**

All figures are µs of processor time, from four cores of a machine whose others were busy. The cluster had real processes, two partitions of one copy, one gateway, 4,000 to 6,000 writes and 600 searches a second, and no gets.
On four cores `up` uses only the quick compiler, and the first profile was worthless for that. So indexers and the writer were given the options of a large machine.

## Where the time went

With 700,000 products, a search of the storefront's mix took 1,550 on the workers, 430 on the indexers' loops and 550 in its gateway.

| Share of the workers, % | The storefront's mix | `shop-day.json`'s, with 400,000 products |
|---|---|---|
| Sources, of which zstd | 34; 16 | 23; 11 |
| Matching and ranking | 31 | 36 |
| Facets | 15 | 22 |
| Finding and counting terms | 8 | 10 |
| Waiting for the next search | 5 | 3 |

## What was changed

| Change | By itself |
|---|---|
| [Texts as tokens](token-texts.md) | `PartitionBench`'s mix went from 584 to 549, in one pair of which only the second was profiled |
| [A forecast of the last hit](forecast-bar.md) | `text` went from 525 to 506, and `shop` from 1,650 to 1,631, likewise. `filter`, which it hardly touches, rose by 4% under that profiler |
| A source is read into its thread's buffer, and its last text is not searched for its end | Not timed. The buffer was 17% of a search's garbage |
| A frame is gathered before it gets its buffer | Encoding went from 22% of the loops' profile to 17%. Their total did not show it |
| Fewer objects in merging buckets | Nothing that showed |

| All of it, before; after | Workers | Indexers' loops | Gateway |
|---|---|---|---|
| The cluster, with 400,000 products, three turns of 10 s | 1,212; 987 | 375; 364 | 486; 487 |
| | 1,171; 935 | 325; 367 | 419; 483 |
| | 1,171; 930 | 387; 385 | 504; 503 |

The later build had that hour's changes to applying and writing too.

| `PartitionBench` as one of three partitions, both builds at once, twice | Before | After |
|---|---|---|
| The storefront's mix, 625,000 products | 614; 560 | 534; 495 |
| `text` | 557; 507 | 477; 433 |
| `facets` | 1,388; 1,268 | 1,298; 1,225 |
| `filter` | 373; 341 | 303; 279 |
| `sorted` | 338; 306 | 249; 235 |
| `shop-day.json`'s mix, 390,000 products | 1,064; 1,129 | 912; 928 |

The real catalog was Amazon's ESCI sample, drawn 101,000 times with made-up prices, under the 630 queries of ESCI and WANDS, or 150 of them for fuzzy words and deep pages. It was loaded at random, and again with each product's copies together, which misleads a forecast.
This is the fifth pass of one run each. Totals, hits, scores and sources were equal. Buckets were compared only in the random order, and were equal too.

| Before; after | At random | Together |
|---|---|---|
| `match` of the title | 598; 371 | 540; 393 |
| `multi_match` | 950; 631 | 879; 686 |
| At 75%, with a filter and facets | 959; 746 | 835; 703 |
| A phrase | 999; **1,004** | 552; 542 |
| Fuzzy words | 1,504; 1,405 | 1,507; 1,276 |
| From hit 2,000 | 16,219; 11,776 | 16,406; 13,571 |
| A wildcard | 1,118; 937 | 870; 711 |
| By price | 551; 353 | 531; 386 |
| Segments, MB | 126; **134** | 122; **133** |

`Race` ran once on those four cores, with 300,000 retail products, and the same options for indexers and the writer. The totals of its 200 searches agreed.

| For each core-second | shardlog | OpenSearch 3.5 | Ratio | Goal |
|---|---|---|---|---|
| Price changes | 23,891 | 447 | 53 | 40 |
| Searches | 456 | 98 | **4.7** | 8 |
| Products loaded | 1,938 | 1,066 | **1.8** | 2.5 |

## A wrong guess

A search in the cluster was thought to be dear because its code is cold: each worker sleeps after every search, and other threads have the core meanwhile. So one warm cluster changed between three ways, 20 s each.

| Way | Workers | In times the gateway's cost, which takes out drift |
|---|---|---|
| Eight workers, as they are | 1,253; 1,266 | 2.63; 2.54 |
| One worker, which takes its next search without the loop | 1,268; 1,239 | 2.46; 2.44 |
| The same, gathering searches for 5 ms | 1,224; 1,188 | 2.44; 2.40 |

That is 6% at most, for longer waits, and was left out. The cluster's extra cost is therefore more likely in its data, which other threads drive out of the caches. These machines have no counters to show that.

## What stands in the way

No step is large any more. These are shares of the workers, from single profiles of `PartitionBench`, and the gains are estimates.

| Share, % | Step | Not built, and its gain |
|---|---|---|
| 25 to 34 | Facets, in a dozen steps of at most 6 | One tally for all large segments, 2.5 |
| 22 | Matching and ranking text, mostly passes over windows | One loop for a `bool` of words, 6 |
| 10 to 16 | Sources, of which a third is the system call | Ids from the rows on the heap, 1 |
| 12 to 15 | Terms, with the loading of new segments | Half the segments, 5 to 8, which more merging would spend again |

In a gateway no method has over 8%, and the kernel has a seventh. On an indexer's loop the kernel has a quarter. Encoding on the workers would by estimate save a tenth of the loop, and needs a form for bytes that are encoded already, so it was not built.
Nothing is built for a segment before its first searches, so those still [wait for loads](cold-indexers.md).
