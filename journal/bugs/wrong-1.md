# wrong-1: a search that overlapped a growth of the mapping lost documents

**Found by** the testers of the index, of search and of the record, which are models. A price's first cents dropped products from a filter, and `must_not` on a new field returned what it excluded.

**Cause.** The gateway turned the request into a query by its mapping, and the indexer ran that on a view with newer fields.

**Fix.** A search carries its `Plan`: the mappings' versions, and its queries as JSON. An indexer with its views in hand and a newer mapping parses them again, and counts for itself the terms that the survey lacked.
Sorts and aggregations need one type everywhere, so if one of their fields has changed, the indexer refuses and the gateway plans again. A field changes at most twice.

**Elsewhere.** `_count`, `post_filter`, the filters of aggregations and the survey take the same path. Gets use no mapping.

A tester then found wrong-22, of the same kind.

**Wrong guess.** Planning again on every newer version. A feed of new fields would outrun each search of all fields.

**Test.** `GrowingMappingTest` holds a search on the wire while the mapping grows.

**Cost.** Each search writes and sends its queries once more. Not measured. Messages between nodes changed.
