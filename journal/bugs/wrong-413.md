# wrong-413: a query string with no field took `>5` for a word

**Fixed** in 0.6.0. **Found by** a tester, a model, beside OpenSearch 3.5. It was a rest of [wrong-332](wrong-332.md).

**Cause.** `FullSyntax` made a range only for a named or a default field. OpenSearch's default field is `*`.

**Fix.** A comparison is a word only under a list of `fields`.

**Test.** `PairedFeaturesTest.aDefaultFieldIsReadAsIfItWereNamed`.

**Cost.** None.
