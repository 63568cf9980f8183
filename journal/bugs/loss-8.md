# loss-8: a takeover on objects ended short

**Mostly fixed; one part is open.**

**Found by** the testers of leads, of the object log and of suspects (models), and in the project's own records.

**How it showed.** With the service and the writer gone, a takeover gave positions again, while green: on a bucket that was being restored, on a copy some seconds old, or with the newest object lost.
An indexer that had applied the lost write then skipped the new one at its position.

**Cause.** A bucket cannot show that its newest objects are missing, and the only other record, the watermark, was 10 s behind.

**Fix.**

- Before it confirms an upload, a service tells every metadata member how far each segment is stored (`StoredTails`), beside the fence check that it made anyway. Members keep that in memory,
  and the leader records it up to four times a second (`TailWitness`). A sealer that finds less waits, and health says so.
- A writer whose tail comes from a bucket also asks consumers' commits, the shard's indexers and the other writers (`Sightings`). Indexers are now asked after two lost brokers too.
- A replica that finds its positions given again, or its files beyond the tail, is rebuilt (`UnbrokenLog`).

**Options not taken.** A commit for each upload would close the gap after a power loss, but is up to 440 commits a second, each sent to every node and each copying the table of values. A second object
does not help against an old copy. A reservation ahead cannot say what was confirmed, so every crash would wait. Readers' cursors are no witness here, since a read token could then hold any takeover.

**Test.** `LostTailTest`: six cases fail with the fix taken out. The random simulator was not taught this fault.

**Met on the way.** `StallTest.aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce` failed for 3 of 40 seeds before this change and 5 after, among them three of its own six. A batch may now ride
in four objects, not three, within the same budget; then none of the 40 failed. `TimeWatch` called a trim early when the segment had ended before the watch began; it now takes such a segment's date.

**Cost.** One message to each member for each upload, of 20 bytes a segment, and up to four commits a second while the log is on objects. A takeover from a dead service waits up to 0.1 s for a silent
indexer or writer. Not measured on real processes.

## What is left, and why

If the members do not hear of an upload, or all stop within 0.25 s of it, and the service, the writer, the indexers and the object are all lost too, the position is given again. Nothing that survives then differs from a
run in which the write was never sent, so no takeover can tell. Only refusing writes without a metadata commit would prevent it, and the brief wants writes to go on without the metadata.
`LostTailTest.noPositionIsGivenAgainWhenEveryWitnessIsGone` shows it.

After such a loss, an indexer that restarts on files that are ahead notices only while the tail is still below them, since its files name no epoch. An outside reader's position names none either.
