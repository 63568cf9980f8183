# Points as one column of numbers

## The problem

A shop could not ask for the stores near a customer. A point's spellings include objects and arrays of numbers, while applying, the cut of a
source into skeleton and text, and live columns all took a field's values for single scalars. Stock beside a point had to stay live.

## What was chosen

| Question | Choice | Not taken |
|---|---|---|
| The index | One long in a column: Lucene's 32 bits of each coordinate, interleaved. An area is up to 16 ranges, which the index of a column's values already finds, and then an exact test | Lucene's BKD points, which every merge pays for. Latitude in the upper half makes a band around the globe one range, with far more to test. Neither was built |
| Moving a point | It is text: the document is indexed again | A live point would need every quick way to patch to understand objects. Stores rarely move |
| The cut | All the points of a field are one span of text | With a span for each number, `[[1,2,3],[4,5,6]]` and `[[1,2],[3,4],[5,6]]` have one hash |
| Distances | A column that a reader converts, so sorts, nested sorts and decays share one path | A level and a function for each |
| `ignore_malformed` | Refused | OpenSearch wraps wrong coordinates around the globe, and drops a whole field for one bad point |

## What went wrong on the way

An update merges objects, so `{"at": {"lat": 40}}` is a good patch of one document and a bad one of another, and `lat` and `lon` on top of GeoJSON
make a source that cannot be indexed. Until now only a patch was judged, and never its result. Such a patch is now judged by its result.
The first version still planned new fields from the patch alone, so a patch with half a point and a new field waited for ever. `PointWritesTest` found that before it was merged.

## Beside OpenSearch 3.5

Milliseconds of the servers' CPU for a search of ten hits over HTTP, without their compilers: the least and the most of three alternating runs of 1.5 s. One client, and both
servers, had two shared hyperthreads of a busy machine. Each had one copy in one shard or partition, with the optimising compiler, and shardlog's figure is its gateway and its indexer together.
Points lie around 300 towns in Europe, a few of them far larger than the rest, and so do the origins. One search of each row was compared, and agreed.

| Search | 10,000 points | OpenSearch | 500,000 points | OpenSearch |
|---|---|---|---|---|
| Within 10 km, in stock, nearest first | 1.1-1.2 | 1.8-1.9 | 2.0-2.4 | 2.9-3.0 |
| A box of 0.2 degrees | 0.9-1.0 | 0.9-1.0 | **1.7** | 1.5-1.6 |
| Within 300 km | 0.9-1.0 | 1.9-2.1 | **3.5-3.7**, two runs | 3.3-3.4 |
| The nearest of all | 1.0-1.1 | 1.4-1.5 | 1.3-1.4, two runs | 17.9-18.4 |
| `gauss` on a twentieth | 1.0 | 1.2 | 1.5 | 7.3-8.1 |
| `distance_feature` | 1.1-1.2 | 2.4-2.5 | 1.4 | 3.1-3.2 |
| `rank_feature` with no pivot, on a twentieth | 0.9-1.0 | 1.1-1.2 | **2.7-2.9** | 2.1-2.2 |

| 50,000 products, each with 10 nested stores | Here | OpenSearch |
|---|---|---|
| Within 10 km, in stock, nearest first | 4.5-5.5 | 4.4-5.3 |
| A twentieth, by the nearest store with stock | 3.1-3.4 | 4.0-4.2 |

Two runs are left out since a thread ended during them, and took its time out of the sum. The first version was far worse on 500,000 points. Each change mends its own rows:

| Change | Before | After |
|---|---|---|
| A decay turns the last hit's score into a distance, and passes over points outside its box | `distance_feature` 76, `gauss` 6.2 | 1.6 and 1.7, with the next change |
| That box is sought in the index of values, and tested on the interleaved bits | The nearest of all 5.1-5.7 | 1.4-1.6 |
| A segment remembers the sum of a `rank_feature` that has not changed | 5.7-6.0 | 2.8-3.0 |

What stands in the way: an area with more than a sixteenth of a segment's points reads the whole column, and each point in a circle's box is measured.
A small index in one partition with large ones was slower: 2.3-2.9 ms for the nearest of 10,000, when reading and testing a point took 180 ns. Its column is probably sparse there.

OpenSearch gave wrong distances in 25 of 30 nested sorts with a `range` filter, against a calculation from the sources, and shardlog in none. With `"track_total_hits": true` the two agreed, so the comparisons set that.
