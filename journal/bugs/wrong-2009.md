# wrong-2009: `collapse` took the least long for no value

**Fixed. Found by** a tester, a model, on real processes.

**How it showed.** A product of the family -2^63 joined those with no family, and had no inner hits.

**Cause.** That number stood for a missing value.

**Fix.** `NumberGroups` gives the real one a key of its own. A node of 0.7.0 shows that key as the number's text.

**Cost.** A batch of matches that has one without a value reads the column twice. **Test.** `RecountTest.theLeastLongIsAGroupOfItsOwn`.
