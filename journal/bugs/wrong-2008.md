# wrong-2008: a template for objects made `[lon, lat]` a number, and `lenient` failed on a point

**Fixed;** the first from level 6. **Found by** a tester, a model, on real processes.

**How it showed.** Under a template that makes points of objects, `{"store_at": [13.4, 52.5]}` became a `double`. A lenient `multi_match` that listed a point got 400.

**Cause.** OpenSearch first offers an array to the templates for objects, and takes the result if it is a point or a completion. The walk saw only the elements. And the queries looked a field up before they came to the part that is lenient.

**Fix.** From `WHOLE_ARRAYS_RULES` on, the walk notes which new paths begin with an array, and `IndexDefinition.shape` offers those first. `load` does the same.
The walk still reads the elements. Passing over them would have let a replica that lacks the field reject a document which one that has it takes.
A lenient query passes over points, rank features and fields that are not indexed.

**Cost.** None. An empty array still makes no field. **Test.** `features.txt` of `PlacesDifferentialTest`.
