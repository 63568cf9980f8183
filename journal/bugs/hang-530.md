# hang-530: a damaged disk counted as an emptied one

**Fixed.** **Found by** the simulator, seed 1000000010 at 406eb30f.

**How it showed.** Two shards waited for good, since two brokers "came back with an empty disk". Only one had been wiped.

**Cause.** The other had lost `receipts-a`, and its `receipts-b` had swapped names with a data file. Its start gave that file a data file's name again, which left no list of receipts.
A folder with logs of receipts and no list is taken for one that was emptied under its broker.

**Fix.** When a data file gives up a list's name, a damaged list stays behind. The folder then counts like any whose lists are both damaged.

**A wrong guess.** It was taken for [hang-531](hang-531.md), which has another cause.

**Test.** `SoundDiskTest.oneMissingListAndOneThatSwappedNamesWithADataFileAreOnlyDamage`. The seed passes at 406eb30f with this change alone.

**Cost.** A disk that was emptied and then suffers both faults no longer says that it was emptied, as with two damaged lists. The [witnesses](../witnesses.md) still hold its shards.
On a full disk the damaged list cannot be written, and the shard waits as before.
