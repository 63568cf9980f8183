# wrong-814: a terms query got another best fragment

**Found by** a tester, a model, beside OpenSearch 3.5.

**Cause.** Each value scored as its own word. In OpenSearch all values of one `terms` count as one, so `tables tables` beats a longer fragment with two different values.

**Fix.** `AnyWord` gives them one label, and builds no automaton.

**Cost.** A string and a look-up for each word of the text and each `terms` query; not measured.

**Test.** `DetailDifferentialTest.theValuesOfTermsCountAsOneWordInAFragmentsScore`, which failed without the fix.
