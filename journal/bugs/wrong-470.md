# wrong-470: a stored target of copy_to showed none of its copies

**Fixed** in 0.6.0. **Found by** the model that fixed [wrong-333](wrong-333.md), beside OpenSearch 3.5.

**How it showed.** A catch-all field with `store`, which is how such a field is highlighted in OpenSearch, had no highlights and no `stored_fields`. A keyword's `null_value` was not highlighted either.

**Cause.** Both read the source at the field's own path alone.

**Fix.** For a field with `store` they read every path that copies to it too, in the source's order (`Mapping.sourcePathsOf`).

**Left as a difference.** Without `store`, OpenSearch shows nothing of a target, not even its own values, if the document lacks one of the fields that copy to it. Here the target shows its own values.

**Test.** `CopiedValuesTest.aStoredTargetShowsAndHighlightsItsCopies`.

**Cost.** Such a search goes through the mapping's fields once for each stored field that it names.
