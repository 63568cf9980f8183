# Bugs in the document API

- A replica that had not yet heard of an index refused a delete in it, while the other replica remembered the deletion,
  so the next write gave them different versions. Found by rereading the rule that only settled facts may decide a write.
  The gateway now refuses such deletes, and `OutcomesTest.aReplicaThatHasNotHeardOfAnIndexCountsADeleteAsTheOtherDoes` holds it.
- A write's 1.8 s began only after parsing and a wait for the metadata, so its answer could pass 2 s. Found by reading, after the same
  bug in `_append`. `ActionsTest.theWaitForTheMetadataIsTakenFromTheWaitForTheLog` holds it.
- An `_mget` through an alias took some documents from the old index and some from the new, since each get resolved the alias for itself. The
  independent check found it, and a mixed answer is now gathered again. `MultiGetTest` holds it.
