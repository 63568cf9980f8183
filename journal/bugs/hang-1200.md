# hang-1200: an idle broker never mended a file that had its next file's header

**Fixed. Found by** seed 276 of the simulator, whose events other changes had moved. The code is that of 0.6.0.

**How it showed.** A misdirected write put the header of the journal's prepared next file into an old one. Health stayed yellow for as long as nothing was written.

**Cause.** Such a file may have swapped names with the one that it names, so it is scanned again once that is closed. An idle journal closes neither its file nor the next.

**Fix.** The journal closes both if a damaged file waits for either.

**Wrong guess.** That the current file's header does the same. That file is in the catalog, so it was already marked as suspect and closed.

**Test.** `MisdirectedHeaderTest`, which failed before the fix.
