# wrong-854: a load declared its fields in its index's successor

**Fixed** in 0.6.0. It is what [loss-282](loss-282.md) left. **Found by** a model, by reading, and shown on real processes with the order forced.

**How it showed.** An index was replaced between `load`'s check of the name and its `PUT /INDEX/_mapping`. The successor got the file's new fields, with their types, but no documents.

**Cause.** That request named an index, and not its generation.

**Fix.** It takes `generation`, which `load` sends. Each plan of the change compares it, and the commit already expects that index's own header. After a refusal, `load` checks its name again: it stops, or declares the fields where its alias now leads.

**Cost.** One more parameter, and one more request when a declaration is refused.

**A wrong start.** The first version looked for the parameter in the path, and the test still failed.

**Test.** `ResumedLoadTest.aLoadGivesItsIndexsSuccessorNoFields`, seen to fail first. None forces the case of an alias.
