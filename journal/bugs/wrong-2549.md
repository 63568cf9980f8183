# wrong-2549: a lenient `match` without words found nothing in a text that is not indexed

**Fixed** in 0.8.0. **Found by** a tester, a model, and shown on real processes beside OpenSearch 3.5.

**How it showed.** With `"zero_terms_query": "all"`, a `match` or `multi_match` for `""` or `"!"` found no document, and OpenSearch found all.

**Cause.** A lenient query passed over such a field before it had analysed its text.

**Fix.** It analyses the text first, if the field is a text and the query asks for all.

**Cost.** None. **Test.** `PairedFeaturesTest.aLenientTextWithoutWordsFindsAllAlsoInATextThatIsNotIndexed`.
