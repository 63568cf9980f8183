# loss-1003: a delete without conditions left no version

**Fixed.** **Found by** a model, which read the manual's caveats as a user would.

**How it showed.** A document with the external version 100 was deleted by `_append`. Version 90 then brought it back. The Java client and `load` send the same write.

**Cause.** Only a write with conditions left the note of a deletion, or read it.

**Fix.** From `EVERY_DELETION_RULES` on, every write does both. Earlier records replay as they did.

**Wrong guess.** That leaving the note is enough. An appended upsert would then start again at version 1, and version 90 would replace it.

**Not taken.** A note for a plain delete of an id that has neither a document nor a note. It has no version to keep, and a job that copies such an absence would make its new index refuse version 1.

**Cost,** unmeasured. One note for each delete, and for the next minute one lookup for each new document of that shard.

**Tests.** `ConditionsTest.writesWithoutConditionsKeepAnOlderVersionOut` failed first. `underEarlierRulesAWriteWithoutConditionsNeitherLeavesNorHeedsADeletion` holds the old verdicts.

**Tried by** a tester, a model, on real processes. Deletes by id, with a key, by `_bulk`, by `_append` and by query each held against six kinds of later write, and 0.6.0's documents kept their versions across the upgrade. `load` and the Java client were not tried.
