# loss-2007: a reload kept no record of an `_update` of a product that its file lacked

**Fixed** in 0.8.0, from `set format=latest` on. **Found by** a tester, a model.

**How it showed.** An `_update` got 200. After the reload the product was gone, and the write was not among the rejections, as a `set` would have been.

**Cause.** Replicas record no refusal of a write with conditions, since its sender hears of it. The repeat keeps some conditions, and its sender is the job.

**Fix.** A repeat is marked `DERIVED`. From rules 7 on, one that finds no document, or is refused, is a rejection (`Turn.isUnattended`).

Two ways that need no new rules were dropped. A plain `set` in its place raises the version where the update changed nothing, and no longer fails the job if it does not fit. A plain `set` sent after the outcome could land behind a later write that creates the document.

**Cost.** A note for each such update.

**Test.** `ReloadTest.anUpdateOfADocumentThatTheFileLacksIsAmongTheRejections`.
