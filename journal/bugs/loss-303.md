# loss-303: copies dropped documents that 0.5.0 had taken

**Found by** a tester, a model, in the change that [counts analysis](../counting-analysis.md), before any release had it. An index held a text of 35 KB under the `keyword` tokenizer. Its restore failed, the load of its export gave 19 of 20, and a new price got 400 if the update asked for `_source`.

**Cause.** A copy or an update is a new record, so the new limits judged a document that the index already held.

**Fix.** `Admission` decides which writes the limits hold for. A carried copy is taken, and indexed as far as the original was. A reindex marks its copies if the target analyses otherwise, and those are judged. An update is taken if the document failed for the same reason before it, and the update's own values are within the limits.

| Option | Verdict |
|---|---|
| No limits in an index from before 0.6.0 | New texts would be cut in silence there, and a reindex into a new index would still fail |
| No limits for any copy | A reindex into another analyser would cut in silence |
| **By the write** | Chosen, and the only one built |

**Tests.** `WholeTextsTest.whatAnIndexHasHeldIsCopiedAndTakesSmallUpdates`. `suchADocumentTakesNoNewTextThatCannotBeIndexed` and `JobFaultsTest.soDoesOneThatTheNewAnalyserCannotIndexWhole` guard the refusals that stay.

**Cost.** An update of such a document analyses it three times. The first comparison of mappings was too loose ([wrong-432](wrong-432.md)). `_reindex` and `_update_by_query` send ordinary writes, so a whole document of theirs is refused by name.
