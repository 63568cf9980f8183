# wrong-626: an export dropped a field's `search_analyzer`

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** A field that opted out of `default_search` missed documents in its loaded copy.

**Cause and fix.** A mapping left out a `search_analyzer` that equalled the `analyzer`. It now shows it if the index has a `default_search`. Files that were exported earlier still lack it.

**Test.** Requests at the end of `typing.txt`, which OpenSearch answers too. They check the mapping that an export writes, and run no export.
