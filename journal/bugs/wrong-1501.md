# wrong-1501: a reload undid a change of the mapping

**Fixed** before any release. **Found by** a model as tester, by reading, and shown on real processes.

**How it showed.** `PUT /ALIAS/_mapping` declared a `keyword` between an interrupted `load --replace` and its repetition. After the swap the field was dynamic `text`, and nothing said so.

**Cause.** The new index gets the mapping and the settings once, when the job is ordered. That may be a day before the swap.

**A first fix** failed the job if the old index had since been given settings, options or a field that the new one lacked. The metadata does not say whether a field was declared, so it left out those that a write could have made, such as a plain `date`. It also missed a change that overlapped the swap.
We thought that carrying fields over would need the barrier that keeps a new field from overtaking a write. The swap has that already: it holds the alias until the new index has applied everything.

**Fix.** The swap's own commit gives the new index every later field that it lacks (`LaterFields`). It also rewrites the old index's header, so a declaration that was planned before the swap conflicts, and is planned again for the new index.
The job still fails on other settings or options, on a field that the new index has in another form, and on the first `nested` or `copy_to`.

**Its price.** A field that the file and a live write both bring, with different types, now fails the job too, unless the write's is a number.

**Tests.** In `ReloadTest`: `aDeclarationMeanwhileIsNotUndone`, `aFieldThatIsDeclaredMeanwhileGoesToTheNewIndex` and `soDoesOneWhoseCommitTheSwapOvertakes`.
