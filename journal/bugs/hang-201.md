# hang-201: a restore failed on a document that its own index held

**Fixed** in 0.6.0. **Found by** a tester of the operator's tools, a model.

**How it showed.** A document had `["M", {"eu": 40}]` in an object with `enabled: false`. Then `dynamic` was turned off, and an update gave it an unmapped field. Every restore of the index failed on that document.

**Cause.** An index that begins to ignore values *late* also checks such a write as a replica would that has not heard of the change. An update is checked by its patch alone, but a restore writes whole documents, and `JobPlanner.create` gave the new index the `late` marks of the old.

**Fix.** `Declaration.ofCopy` drops the marks, since the new index has everything from its start. From rules 5 on, the second check also skips what the index has always ignored, so the live index takes that document whole too.
An export's definition never had the marks, so `export` with `load` was sound.

**Cost.** None.

**Tests.** `LaterMappingTest.aCopyTakesADocumentThatGrewPastWhatOneWriteMayIgnore` and `whatAnIndexAlwaysIgnoredStaysFreeWhenItBeginsToIgnoreMore`, and `MappingHistoriesTest.theIndexThatARestoreOrALoadCreatesTakesEveryDocument`.
