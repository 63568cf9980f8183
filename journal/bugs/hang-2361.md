# hang-2361: a bulk of documents that their new fields reject took a commit for each

**Open, and narrowed. Found by** a tester, a model, on real processes. The fix of [wrong-2102](wrong-2102.md) caused it. No release had it.

**How it showed.** A bulk alternated deletes with 5,000 documents that a dynamic template's new field rejects. Applying took 42 s, against 0.7, and other indexes' writes got 500.

**Cause.** Only consecutive upserts shared the commit that settles such rejections.

**Fixed so far.** Deletes, and sets whose values are all mapped, no longer end a run.

**What is left.** Updates that are themselves such misfits still take a commit each, and so do misfits between `add`s, nested changes or updates with an `upsert`. It ends once some write has made those fields.
wrong-2102's fix stays, since that bug rejected sound writes for good.

**Tests.** `MisfitsTest.soDoThoseBetweenDeletesAndUpdatesThatNeedNoField`. `andARunOfUpdatesThatAreMisfits` is expected to fail.
