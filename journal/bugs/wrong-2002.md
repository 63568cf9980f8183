# wrong-2002: `load` kept the column `price.eur` as a flat key

**Fixed. Found by** a tester, a model, on real processes.

**How it showed.** An `_update` with `{"price": {"eur": 8}}` left the file's price beside the new one, and searches found both. The columns `at.lat` and `at.lon` were rejected for a point.

**Cause.** The header's periods separated the parts of a path for the mapping, but the source had them as one name.

**Fix.** `CsvObjects` writes the objects that the paths describe. Ids are still derived from the flat form, so a file without ids keeps its ids.

**Cost.** A program that reads `_source["price.eur"]` of such a document must read the object. **Test.** `DocumentFileTest.columnsOfOnePathBecomeOneObject`.
The test beside it expected the flat key, and now expects the object.
