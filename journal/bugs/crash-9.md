# crash-9: each thread that ended left zstd's native memory behind

**Fixed.**

**Found by** a tester's reading, a model's. It was shown with the product's classes in a program of its own, and not on a node, where it would take days.

**How it showed.** After 10,000 threads had each read one text, the process had grown by 220 MB, and with the fix by 11. A lane's thread ends after an idle minute, so an indexer with light use grows outside its heap without a bound.

**Cause.** `Dictionary` kept a context for each thread, and the library frees one only when it is closed.

**Fix.** Threads borrow contexts from a pool, which grows only to the number in use at once.

**Elsewhere.** Compressors are closed after each use, and the library frees dictionaries when they are collected.

**Test.** `DictionaryTest`.

**Cost.** Two atomic steps for each text that is read. Not measured.
