# wrong-432: a reindex hid a document's later words

**Found by** a tester, a model, on real processes. The fix of [loss-303](loss-303.md) caused it.

**How it showed.** The new mapping brought a text of 40 KB to the `classic` tokenizer by a dynamic template, a `copy_to` or `index: true`. The job succeeded, and the words after that text were not found. The load of an export into another mapping did the same.

**Cause.** A copy skips the limits of analysis if its index analyses alike. That comparison looked only at the types and analysers of declared fields, and `load` made none.

**Fix.** `Likeness` compares every option that brings a value to an analyser, and the fields that the copy has yet to get. In doubt, the limits hold. `load` asks it too.

**Tests.** `JobFaultsTest.soDoesOneThatTheNewMappingBringsToAnAnalyser`, and the export in `LoadByMappingTest`.

**Cost.** A document from 0.5.0 that passes the limits fails a reindex into an index with dynamic templates, unless that index declares all the old fields.
