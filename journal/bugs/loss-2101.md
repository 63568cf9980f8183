# loss-2101: an alias with half a surrogate pair took an index's place

**Fixed. Found by** a tester, a model, by reading, and shown on real processes.

**How it showed.** An alias whose name ends in a cut emoji was stored with U+FFFD in its place. An index of that name could no longer be read.

**Cause.** The name was checked as it was sent, and changed as it was encoded.

**Fix.** `WriteRules.checkIndex` refuses a name that is not valid Unicode, as it does an id. No stored name is such, since each was encoded.

**Cost.** None. **Test.** `WriteRulesTest.aNameMustBeValidUnicode`.
