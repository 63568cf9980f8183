# wrong-854: a load declares its fields in its index's successor

**Open.** It is what [loss-282](loss-282.md) left. **Found by** a model, by reading, and shown on real processes with the order forced.

**How it shows.** An index is replaced between `load`'s check of the name and its `PUT /INDEX/_mapping`. The successor gets the file's new fields, with their types, but no documents.

**Cause.** That request names an index, and not its generation.

**No fix was built.** It needs a new parameter of the request, which the commit would check.

**Test.** `ResumedLoadTest.aLoadGivesItsIndexsSuccessorNoFields` is expected to fail.
