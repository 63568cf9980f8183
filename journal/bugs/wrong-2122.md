# wrong-2122: `load` judged a gzipped file by its first 8,192 characters

**Fixed. Found by** a tester, a model, by reading, and shown on real processes.

**How it showed.** With a longer header every row was rejected, or the last column's name was cut, with exit 0. The plain file loaded rightly.

**Cause.** One `read` was trusted to fill its array, and a gzip stream stops early. The sample's last row counted though it was cut.

**Fix.** The sample is read whole, a row that it cuts is dropped, and a first line beyond it is refused by name.

**Cost.** None. **Tests.** `DocumentFileTest.aGzippedFileWithLongFirstLinesReadsAsThePlainOneDoes`, `aHeaderBeyondTheSampleIsRefused`.
