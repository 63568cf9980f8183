# loss-2544: `load` took a short header for a title, and the first product for the header

**Fixed** in 0.8.0. **Found by** a tester, a model, from another's reading, and shown on real processes.

**How it showed.** `name,colour` stood above three rows of three words. Two documents were loaded, with the fields `kettle`, `red` and `steel`. It printed a note and exited 0.

**Cause.** A title that could be a header was refused only if empty cells made it as wide as the table.

**Fix.** A narrower one is refused too, unless the row below it shows itself as a header, by a word above a column of digits.

**Cost.** A title of several words in several cells, above a table without digits, needs `--header-line`.

**Left.** A short header is still taken for a title if the first product has a word where most have digits, or if it has one name.

**Test.** `DocumentFileTest.aHeaderThatIsShorterThanItsRowsIsNotTakenForATitle`.
