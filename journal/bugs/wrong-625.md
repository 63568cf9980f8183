# wrong-625: an index refused its own mapping

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** A mapping that was read and put back got 400, for a `float` with `null_value: 0`, or a `search_analyzer` equal to the `analyzer`.

**Cause and fix.** Declarations were compared as spelled, and shown otherwise. Null values are now compared as shown, and search analysers by the names in effect. The first spelling stays stored.

**Test.** Requests at the end of `typing.txt`, which OpenSearch answers too.
