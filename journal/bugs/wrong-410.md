# wrong-410: a reindex that changed only a number failed on a document of 0.5.0

**Found by** a tester, a model, in the fix of [loss-303](loss-303.md).

**Cause.** Any new or changed field made the mappings differ, so the limits of analysis judged a document that the index already held.

**Fix.** `Likeness` passes over fields whose values cannot come near those limits: numbers, dates, plain texts and keywords.

**Test.** `LikenessTest`.

**Cost.** None.
