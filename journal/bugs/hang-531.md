# hang-531: new brokers that had confirmed writes counted as emptied

**Fixed.** **Found by** a developer, a model, who ran `AddedBrokersTest` with other seeds: 3 of 10 failed.

**How it showed.** A cluster stopped just after its brokers' first start, and was recovered. The shard waited for the disks of two brokers that were running on those very disks.

**Cause.** A new disk counts as emptied until its broker has seen that no open segment names an earlier run. The broker looked twice a second, and confirmed writes meanwhile.

**Fix.** It looks as soon as it sees its own join, and confirms its first writes only once the result is synced.

**Test.** `SoundDiskTest.newDisksThatHaveConfirmedAWriteDoNotCountAsEmptied` forces both orders of the join and the append.

**Cost.** A new disk's first append waits for one more sync, and up to 100 ms for the metadata.

**Left.** Writes go on without the metadata. So two new brokers that never hear of their joins still count as emptied, and cannot know better. So do two that stop within one sync of hearing. That is [hang-865](hang-865.md).
