# loss-30: after going on from old metadata, the lost history's records were read as new ones

**Open in part:** fixed on objects, and not on brokers. **Suspected by** a tester of the operator's tools, and reproduced in simulation by a fixer (models).

**How it showed.** Every metadata disk was old, and the operator went on by the runbook. Writes that were acknowledged after that were packed, and a consumer then got writes of the lost history at their positions.

**Cause.** Epochs start again where the old disk left them, so segment ids are used twice. A pack was found by its segment's id alone.

**Fix.** A pack's key ends in the incarnation whose objects it was made from, and a read takes no pack of another. Incarnations are random, so they do not repeat. Older packs name none, and match any.

**Test.** `OldMetadataTest.aPackOfTheLostHistoryIsNotReadInPlaceOfANewOne`, whose steps were seen to fail first.

**Cost.** 17 more bytes in a pack's key. 0.3.0 cannot read the new packs.

## What is left

Brokers also keep blocks by id alone. If the lost segment was longer than its namesake, the next takeover finds the rest of it, and those writes appear after the new ones.
`norAreItsBlocksOnBrokers` is expected to fail. With a shorter lost segment, four seeds read only the new writes; nothing guarantees that. Indexers' files and snapshots know a lost write by its epoch, so they may keep one too; that was read and not run.

The cure is to skip epochs, and the numbers of copies. These ways were weighed, and none was built:

| Way | Against it |
|---|---|
| A writer with no `seen-version` raises every shard's epoch | So does any writer with a new disk, and each at the upgrade: a takeover of all shards each time. Raising only its own misses those that it adopts later |
| The leader does, if the members have no such file | It has to come before every join, which changes how the store opens |
| A broker refuses appends to a segment that an earlier run stored | A takeover then adopts the lost segment, if it has announced that id |
