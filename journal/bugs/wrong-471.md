# wrong-471: a phrase prefix in a search_as_you_type missed documents

**Fixed** in 0.6.0. **Found by** a model that compared the manual's differences with OpenSearch 3.5.

**How it showed.** The manual said that such a phrase only scored differently. But `oak d` also stood for just the first 50 words that start with `d`, so in a real catalog it missed `oak door`. OpenSearch has no such limit in this type.

**Cause.** Phrases were sought as in any text, though the shingles and their starts were indexed.

**Fix.** `ShinglePhrase` seeks a phrase without slop or gaps in the multi-field of its length, and an unfinished one's last shingle in `_index_prefix`.

**Test.** The index `shingled` in `typing.txt`, beside OpenSearch.

**Cost.** Such phrases get other scores. No reindex is needed.
