# hang-2013: after `promote`, the feed of changes and a reload failed for positions after the gap

**Fixed** in 0.8.0. **Found by** a tester, a model.

**How it showed.** A reader that began from an export of the promoted cluster got 410 once it fell behind. A reload failed, since no snapshot could tell whether a condition had held.

**Cause.** No replay of changes crossed a gap, since replicas may have applied part of it. Nothing led to the positions between a gap's end and the first snapshot after it.

**Fix.** Replicas all cross from their snapshot's position, and a snapshot that may have writes of a gap becomes a base. So a replay that has no base or snapshot on its way through the gap does just what they did.
`Bases.leads` says so, for the feed, reloads and restores. It takes the last gap on the way to be one that was skipped at the tail. A snapshot beyond a hole within the log may have the hole's writes or not, so positions between such a hole and that snapshot still get 410.

The first plan was to take a base at each gap's end. That has every shard of a partition stop there until an upload is done, and does nothing for gaps that exist already.

**Cost.** None. Under a retention of 2 minutes there are no bases, so a replay crosses only from the present snapshot.

**Test.** `AfterGapTest`.
