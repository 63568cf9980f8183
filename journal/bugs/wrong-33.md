# wrong-33: `load` doubled a mended `_bulk` file, and misread four more with status 0

**Fixed.** **Found by** a tester of clients, a model. None needs a fault.

| Input | Cause | Now |
|---|---|---|
| A `_bulk` body whose first line is `POST _bulk`, or is broken. Its documents loaded under derived ids, and again under their own once it was mended | The first value alone tells a file's shape, and only the actions were rejected | A file that has an action, and does not start with one, is refused before anything is sent |
| A stray quote swallowed 140 rows | A delimiter in the text beside either quote spoiled the count of that line | Three or more whole rows inside a cell give it away too |
| `,Total,11` loaded as a product | Only the first cell could be the label | The first filled one can |
| Rows with their own fields and a `_source` lost those fields | Members that a hit does not have were skipped | Such a row is rejected |
| Ids saved as `1.0` doubled when the file came again with `1` | Ids are taken as typed | They still are, since `1.10` is not `1.1`. A note says so |

**Weighed.** Telling the shape from the first line that parses. After a broken action that line is a document, and after a cut it is a sound one, so only a refusal covers the kind.

**Tests.** Five in `MisreadingTest`, from `aBulkBodyThatStartsWronglyIsNotLoadedWithoutItsIds` on, were seen to fail without the fix. `DocumentFileTest` no longer expects a stray action to be only rejected.

**Cost.** One stray action refuses a whole file of JSON Lines. A cell of prose in which most lines have exactly a row's commas needs `--quotes trusted`.

**Left.** A stray quote that swallows fewer than three whole rows, with a delimiter beside it too, is well-formed CSV that nothing tells from prose.
