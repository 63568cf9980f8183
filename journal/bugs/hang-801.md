# hang-801: exports, changes and jobs failed on a detour, which outlasted the fault

**Fixed.** **Found by** a tester, a model, in a recorded run on real processes.

**How it showed.** A writer was cut off from an indexer for 3 s. Long afterwards, with health green, its exports and its feed of changes got 503, and a reindex that it ran never ended.

**Cause.** An indexer served four kinds of request only on the direct link. And a node tried that link again only if a call was open at a tick, which under light use none is.

**Fix.** An indexer serves every request of a gateway by a detour too. A writer already did. Each tick tries the direct link, so about ten calls end a detour.

**Tests.** `CutLinkTest.exportsChangesAndJobsGoRoundALinkToo` and `aDetourEndsUnderLightUse` fail without the fix.

**Cost.** Up to one more ping for each call on a detour.
