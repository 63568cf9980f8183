# A merge that held departed segments overdrew the pool

**Found by** `IndexerMemoryTest.everyKindOfLoadAtOnceFitsTheHeapAndGetsDone`, on 2 of its 24 seeds, once larger segment files had changed the order of its events.

**How it showed.** The pool held 18.4 and 17.9 MB against a limit of 17.8. No heap was seen to run out.

**Cause.** A merge that waits for room holds a view of every segment, also of those that leave the store meanwhile. Waiting cannot free those, so after some refusals it was let in as if they took nothing. Here they took 3.7 MB.

**Fix.** Such a merge is withdrawn, which frees them, and is planned again. The new one goes on from its refusals, so it cannot starve. This replaces the exemption.

**Test.** The same, unchanged. Its highest seed now holds 17.2 MB.
