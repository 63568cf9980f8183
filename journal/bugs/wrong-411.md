# wrong-411: a document of 0.5.0 with two overlong texts could not be mended

**Found by** a tester, a model, in the fix of [loss-303](loss-303.md). An update that shortened the first text got 400 for the second.

**Cause.** `Admission` took an update only if the document's first fault stayed the same.

**Fix.** It also takes one that makes such a document shorter, and whose own values are within the limits.

**Test.** `WholeTextsTest.suchADocumentsLongTextsCanBeShortenedOneByOne`.

**Cost.** None.
