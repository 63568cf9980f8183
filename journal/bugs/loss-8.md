# loss-8: a takeover on objects ended short

**Fixed, unless every witness has an old disk too. That rest has no fix.**

**Found by** the testers of leads, of the object log and of suspects (models), and in the project's own records.

**How it showed.** With the service and the writer gone, a takeover gave positions again, while green: on a bucket that was being restored, on a copy some seconds old, or with the newest object lost.
An indexer that had applied the lost write then skipped the new one at its position.

**Cause.** A bucket cannot show that its newest objects are missing, and the only other record, the watermark, was 10 s behind.

**Fix.**

- Before it confirms an upload, a service tells every metadata member how far each segment is stored (`StoredTails`), beside the fence check that it made anyway. Members keep that in memory,
  and the leader records it up to four times a second (`TailWitness`). A sealer that finds less waits, and health says so.
- A writer whose tail comes from a bucket also asks consumers' commits, the shard's indexers and the other writers (`TailProbe`). Indexers are now asked after two lost brokers too.
- A replica that finds its positions given again is rebuilt (`UnbrokenLog`). At first only a running one could, since files named no epoch: one that restarted after the log had grown past it skipped writes.
  A note now keeps each shard's last two epochs (`AppliedEpochs`), so they go with snapshots, peers' files, splits and joins. A snapshot that has a lost write is marked as damaged. Files of 0.3.0 have no such note until their next write, and are compared with the tail.

**Options not taken.** A commit for each upload would close the gap after a power loss, but is up to 440 commits a second, each sent to every node and each copying the table of values. A second object
does not help against an old copy. A reservation ahead cannot say what was confirmed, so every crash would wait. Readers' cursors are no witness here, since a read token could then hold any takeover.

**Test.** `LostTailTest`: nine cases fail with the fix taken out. The random simulator was not taught this fault.

**Met on the way.** `StallTest.aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce` failed for 3 of 40 seeds before this change and 5 after, among them three of its own six. A batch may now ride
in four objects, not three, within the same budget; then none of the 40 failed. `TimeWatch` called a trim early when the segment had ended before the watch began; it now takes such a segment's date.

**Cost.** One message to each member for each upload, of 20 bytes a segment, and up to four commits a second while the log is on objects. A takeover from a dead service waits up to 0.1 s for a silent
indexer or writer. Each shard has one more note in its partition, rewritten when its epoch changes. Not measured on real processes.

## Uploads that the members had not recorded

The members might not hear of an upload, or all stop within 0.25 s. On real processes, with the metadata killed before the write and the store put back to an older copy, the position was given again.
We had argued that only a commit for each write could prevent that. That was wrong: any disk will do, with no leader. [Witnesses](../witnesses.md) now sync each position before it is released, and the same run waits.
`LostTailTest.noPositionIsGivenAgainWhenTheMembersHaveNotHeardFromTheService` was expected to fail before, and `WitnessTest` has more cases.

## What is left, and why

Witnesses that are silent or emptied [now make the shard wait](loss-20.md#silent-and-emptied-witnesses), and a write that too few can note is not acknowledged (`LostTailTest.aWriteThatOnlyItsWriterCanNoteWaits`).

If the object is lost, and every witness answers with old notes, the position is given again. No wait helps, since nothing then differs from a run in which the write was never sent ([the proof](loss-20.md#left)).
`LostTailTest.noPositionIsGivenAgainWhenEveryWitnessHasOldNotes` is expected to fail, and the manual lists it [beyond the faults that are survived](../../docs/concepts.md#beyond-them).

After such a loss, an outside reader's position names no epoch, so it cannot tell. If the log is cleaned up and the only snapshot has the lost write, the partition waits.

A peer's files and a split's parents are checked only once they are open, and a copy that finds such a write there starts over. By reading, that ends: a peer is itself rebuilt when it hears of the link, and lends nothing while it is judged down.
A parent's snapshot is replaced when a replica has found it so, or when the shard has grown past it. Until then the change of layout waits, and the old partitions serve. Neither was run.
