# loss-2741: a short header with a digit or a bracket in a name was still taken for a title

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes, while trying the fix of [loss-2544](loss-2544.md).

**How it showed.** `name,colour1` or `name,colour (main)` stood above rows of three words. The first product became the header, and `load` exited 0.

**Cause.** Only cells of letters counted as possible names.

**Fix.** Where the row below does not show itself as a header, any cell counts that starts with a letter and has no colon.

**Cost.** More titles of several cells, above a table without digits, need `--header-line`. What loss-2544 left is still left, and so is a header with a name that starts with a digit or has a colon.

**Test.** `DocumentFileTest.aHeaderThatIsShorterThanItsRowsIsNotTakenForATitle`.
