# loss-1130: two fixes made programs for 0.6.0 lose data

**Fixed before any release. Found by** a review of the fixes of [wrong-1000](wrong-1000.md) and [wrong-1001](wrong-1001.md), and shown on real processes by a tester, a model.

**How it showed.** A client got a document, changed a field and put it back. The fields that the mapping's `_source` hides were then gone, although 0.6.0's manual says that a get sees them. And a `_delete_by_query` with `"size": 3` deleted all ten matches, where 0.6.0 deleted three.

**Cause.** Both fixes copied OpenSearch 3.5, which does just that. There `size` is a limit in the URL, but the size of a batch in the body.

**Fix.** A token that has `write` again gets the whole source from a get or an update. It could ask for that anyway, so nothing secret is opened. A deletion with `size` and no `max_docs` is refused: one client means a limit and another a batch, and either guess is silently wrong for the other. A line in the changelog would have helped only those who read it.
That refusal was too wide: `SpelledOutDefaultsTest` has the body that Spring Data sends with every deletion, `size` beside `"_source": false`, and failed in the whole suite. That form is taken as a batch's size, [if it is the default](loss-1340.md).

**Cost.** Two differences from OpenSearch. A program that gets with a read token and writes back with another still loses hidden fields, so it must get with a token that has both rights.

**Tests.** `HiddenFieldsTest.aWriterThatPutsBackWhatItGotKeepsThem`, `WritesByQueryTest.aDeletionWhoseSizeMayBeMeantAsALimitDeletesNothing`.

**Tried again** by a tester, a model, on real processes. Gets, updates and updates by query in 17 forms kept hidden fields. Of 27 deletions that also went to 0.6.0, one took more here: [loss-1340](loss-1340.md).
