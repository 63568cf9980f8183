# wrong-2007: `collate` dropped corrections for a nested field, and added up their costs

**Fixed. Found by** a tester, a model, on real processes.

**How it showed.** A `match` on `variants.title` kept no correction, where OpenSearch keeps them. Five corrections, each within the limit on fuzzy words, got 400 together.

**Cause.** All corrections were filters of one search of whole documents. OpenSearch runs each by itself, and on nested objects too.

**Fix.** `Collation` asks for all at once, and in halves if that passes a limit. Corrections with no hit are then tried within each nested path.

**Cost.** One more search in an index with nested fields. A request gets at most 256 searches, in turn, and then a 400. A query with its own `nested` clause is not tried on the objects.

**Test.** `features.txt` of `PlacesDifferentialTest`, against OpenSearch.
