# wrong-24: a split or a join could start from the middle of a merge, and go wrong

**Fixed.** No release has it: the first fix of crash-4 brought it.

**Found by** the fixer of crash-4, a model, by reading. It was shown on a store alone, and not on real processes.

**How it showed.** The new partition had a product as it was before its last change, which was gone for good.

**Cause.** To make room, opening indexed changed rows again, and then installed every segment that had more to install. A merge's result so took documents whose changed rows were yet to be restored, and those rows went to dead documents.

**Fix.** It installs only the segment that it has just built.

**Elsewhere.** A migration installs while it fills a store too, but has no changed rows.

**Test.** `StoreMemoryTest.aPartitionThatStartsFromTheMiddleOfAMergeKeepsEveryChange`.

**Cost.** None.
