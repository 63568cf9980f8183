# hang-623: a replica's pause ended an export

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** A page got 404 while its replica was judged down, so `export` began again, and gave up after five pauses.

**Cause and fix.** `ExportClient.read` took a silent replica for a lost one. It now answers 503.

**Test.** `PausedExportTest`.

**Cost.** After a replica's death, `export` waits 15 s before it begins again.
