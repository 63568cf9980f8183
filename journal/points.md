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
