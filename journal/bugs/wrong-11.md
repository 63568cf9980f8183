# wrong-11: `load` misread files with status 0

**Found by** the testers of clients, of public reports and of stress, who were models, and in the project's own records. The last three rows were found by a later tester of clients.

| Input | Cause | Now |
|---|---|---|
| A cell too many before an empty last one | Empty cells beyond the header never counted | Rejected, unless most rows have as many |
| Lists like `12,10` | Each column chose its decimal mark alone | Text if another column has points. Decimal commas always get a note |
| Prices all in quotes, or mostly `\N` | A note needed bare numbers, or a majority | A note |
| Joined exports, or a doubled byte-order mark | Only the first mark was dropped | Dropped at the start of any line. A header in another order is refused |
| A header with unnamed last columns | They were cut off, or it passed for a title | `column_N`, or refused if it may be a title |
| Pages of an API as JSON Lines | Only a list with nothing beside it was noticed | Rejected if the other names are those of paging |
| A row of totals in another language | English words only | Those of some more languages |
| A TSV cell like `"Nordic" pine shelf`, which refused the file | Any first quote was taken to enclose its cell | Quotes are text, with a note, if no cell of the file may be enclosed. Otherwise refused as before |
| Ids that repeat over 20,000 rows apart, with no note | Only the latest were kept | All are kept as hashes, up to 12 million; then a note says so |
| An action of `_bulk` where a document should be | Checked only in plain files | Rejected |
| A nested repeated key in a dry run | The parser's exception was not caught | Rejected, as in a real run |
| An object named `id` beside `_id` | Checked although unused | Loaded |

**Wrong first guess.** That any decimal point elsewhere makes commas doubtful. `,5` and `24,05` can be no lists, and settle it.

**What the first fix broke,** by another tester: one stray comma under a header that ends in a delimiter made a column, and a document with a list named `links` passed for a page. Both are mended.

**Tests.** `MisreadingTest`, `LoaderTest.saysThatRowsReplacedOthersThatWereFarAway`, `FieldTypesTest.aDryRunRejectsWhatAnIndexerWould`.

A script that saves samples again as people and spreadsheets do gave 169 variants of three files. None crashed or was misread in silence, but for dates saved as serial numbers, which load as the numbers that they are.

**Cost.** More notes. Rows with ragged empty cells at the end, and a row with no id that has only a `total` and a list, are now rejected. A file with tabs is read once more, and ids take 21 to 43 bytes each; speed was not measured.

**Left.** Pages and totals are told by lists of words, so other words pass. With commas, a cell that starts with a quoted word is still refused by name, since that format forbids it.

**A later tester,** a model, found near neighbours of the mended files that still loaded wrongly with status 0. Each has a test in `MisreadingTest` that fails without its mend.

| File | Mend |
|---|---|
| A stray quote swallowed a row that had a cell too few | Most swallowed lines need only be within one cell of a row |
| A second header had other columns | A row of which half is the header's names stops the load |
| A row of totals had no empty cell | It counts as one if it is the last |
| Pages of an API had a `status` | More names count as an envelope's. Any list of names has an end |
| `id;Preis, netto` was split at the comma | The comma loses a tie |

**What those mends broke.** The next tester split a file at the bars in its cells, since one ragged row made a tie; a delimiter now wins one only if it splits as many rows as the comma. (Asking that it split every row let a title line give the tie back, as another tester found.) An order with a `status` was refused as a page, so
such names count only beside a `page`, or a list called `data` or the like. A row that resembles the header now loads with `--header-line`. No tester has tried their last form.

**The next tester,** a model, found more. Each has a test in `MisreadingTest`.

| File | Mend |
|---|---|
| A ragged row let a long list in the cells win as the delimiter, which made a title of the header | A delimiter loses to one that finds a header above its own, and splits more rows. A tab wins if it splits as many |
| A second header with a new first column, in capitals, or under `--header-line`; a second title | Any cells count, in any case. Under that option, it takes a word below a number too. The title is rejected (`CsvParts`), for one more read of a file that has titles |
| Seconds with a fraction in a date; long codes in a declared `double` | Rejected |
| Pages with a list of `links`, or a `size` | More names. The list still has an end |

Two of those mends broke sound files, as another tester found. A tab that only pads the header no longer wins, and flags that repeat their own columns' names load if another cell has a digit. (At first any digit would do, which let a second header with `image1` through, as the next tester found.)

**`--dry-run` passed a code of 20 digits** that a dynamic field then rejected, since OpenSearch's form of a mapping does not say that a number is dynamic. `GET /_log/mappings/NAME` now does, also to a `read` token, and `load` asks nothing else.
So a dry run now also exits 1 for fractions in a declared whole number, as the real run does. The tests are `MisreadingTest.aDryRunRejectsACodeThatADynamicFieldCannotHold` and `EndToEndTest`.
