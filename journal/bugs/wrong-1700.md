# wrong-1700: a reload changed a field's analyser under its documents

**Fixed** before any release. **Found by** a model as tester, by reading the fix of [wrong-1501](wrong-1501.md), and shown on real processes.

**How it showed.** During a reload, a `text` with the analyser `english` and the usual `keyword` multi-field was declared, and the file or a later write had a value for it.
The job was done and the mapping said `english`, but `match` missed that document, which had been indexed with `standard`. A `search_analyzer` was dropped without a word. With no value before the swap, both worked.

**Cause.** The new index had made the field dynamic text. `Growth` restates a field that differs only in its analyser, since a declaration has compared those before. `LaterFields` compared them afterwards, and left out multi-fields and analysers for searches.

**Fix.** It compares first, as a declaration does, and fails the job. By reading, it now also refuses a column that would have to begin taking copies, and a field where the new index is closed; no test has those two.

**Tests.** In `ReloadTest`: `aDeclarationMeanwhileIsNotUndone` and `aLaterWriteIsIndexedByTheFieldThatWasDeclaredForIt`.
