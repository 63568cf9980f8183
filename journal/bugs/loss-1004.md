# loss-1004: `load` overwrote a document on `create`

**Fixed. Found by** a reader of the manual's caveats, a model, on real processes.

**How it showed.** A bulk file's `create` of an id that existed replaced the document, and the load exited with 0.

**Cause.** `JsonShapes` read `create` as `index`.

**Fix.** The row is sent with the condition that `_bulk` gives it, and a conflict is a rejected row. Refusing `create` was the smaller fix, but files of new documents often use it. A resumed load cannot learn what became of the creates that it skips, so it counts them as unchecked and exits with 1.

The other actions and options were compared with `_bulk`. `update`, `delete`, `version` and the like were rejected already. Three more could replace a document unasked: a second `_type`, an id with two values of `routing`, and numeric ids such as `1.1` and `1.10`, which lost their spelling. Routing is compared from the first row that has one, within the memory of `RepeatedIds`.

**Cost.** An indexer keeps a create's whole outcome. Other rows are as before.

**Test.** `LoaderTest`. On real processes, a file of 200,000 creates had just its 10 repeated ids rejected.

**Checked by** a tester, a model, on real processes. A `create` replaced nothing after an `index` or a `create` in the same file, or with its id from `--id-field` or from the document. `--dry-run` does not see that an id is taken, which the manual now says.
