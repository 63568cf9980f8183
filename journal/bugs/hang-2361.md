# hang-2361: a bulk of documents that their new fields reject took a commit for each

**Found by** a tester, a model, on real processes. The fix of [wrong-2102](wrong-2102.md) caused it. No release had it.

**How it showed.** A bulk alternated deletes with 5,000 documents that a dynamic template's new field rejects. Applying took 42 s, against 0.7, and other indexes' writes got 500.

**Cause.** Only consecutive upserts shared the commit that settles such rejections. A write may join them only if it is sure to get no field, and for an update that depends on the writes before it.

**Fix.** The writes after a misfit are tried in order, by the code that applies them, on `TrialDocuments`, which leave the store as it is. The commit covers them up to the last misfit before a write that needs the metadata.

**A first attempt** judged each kind of write by itself, without its document. That served deletes and sets of mapped values, but no update that is a misfit, no `add` and no nested change. The trial has replaced it.

**Cost.** Sound writes after a misfit are worked out twice. A trial ends at a drop, after 512 sound writes in a row, or once it has touched 8 MiB, and the next misfit then takes another commit.

**Tests.** In `MisfitsTest`, `andARunOfUpdatesThatAreMisfits` and its neighbours. `aRunHasTheOutcomesOfItsWritesOneByOne` shows that no sound write loses a field.
