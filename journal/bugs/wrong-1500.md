# wrong-1500: a reload kept the rows of a run with other options

**Fixed** before any release. **Found by** a model as tester, by reading, and shown on real processes.

**How it showed.** `load --replace` of 60,000 rows was interrupted, and run again with the `--id-field` that it had lacked. It reported success, and the alias had 100,214 documents. With the same options in both runs it had 60,000.

**Cause.** The new index's name came from the file and the time alone, so the second run filled the first's index.

**Fix.** The options for reading are part of the name. The second run deletes the first's index, as it does for another file.

**Test.** `ReplaceTest` checks that a run with another option does not find the earlier run's job.
