# wrong-621: an analysed prefix that was a stop word, or ended in punctuation, found nothing

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** `oak an*` with `and`, and `ket-*`, had no hits.

**Cause.** A prefix with no word stayed a required clause. And it became a `match_bool_prefix`, whose last word is a prefix only if it ends the text.

**Fix.** A `query_string` leaves such a clause out, and a starred word is always a prefix.

**Test.** Requests at the end of `typing.txt`, which OpenSearch answers too.
