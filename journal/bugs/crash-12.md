# crash-12: the official bulk helpers gave up on an idle cluster

**Found by** a tester (a model), with the official JavaScript and Python clients.

| How it showed | Cause | Fix | Test in `ActionsTest` |
|---|---|---|---|
| The JavaScript helper ended at a 429 | It sends five bulks of 5 MB at once. `WriteMemory` refused whichever did not fit, as a whole, and that helper resends only items | A bulk waits its turn for half of its time. After that each item gets a 429, in an answer that is written without holding the actions | `bulksOfManySmallActionsTakeTurnsAtTheMemory` |
| Its batches of deletes got 413 | 5 MB are about 130,000 deletes, and a request to the log has 100,000 writes | `BulkParts` logs a bulk a part at a time | `aBulkOfFiveMegabytesOfDeletesIsTaken` |
| Python's batches of large documents got 413 | 500 documents may have 100 MiB, and a body had 16 MiB | The same, and a larger body for `_bulk` | `aBulkOfFiveHundredLargeDocumentsIsTaken` |

A bulk with an idempotency key keeps the old limits, since its key stands for one request to the log. So does the size of a compressed one, since four workers may inflate at once.
