# hang-865: new brokers that never heard of their joins count as emptied

**Open.** **Found by** the fixer of [hang-531](hang-531.md), a model.

**How it shows.** Two new brokers confirm a write while they are cut off from the metadata, and restart. Their disks count as emptied, so the shard waits for disks that are there.

**Cause.** Only the metadata can tell a new broker from one whose disk was emptied.

**Rejected.** Confirming nothing until the join is seen, since writes must go on without the metadata. Counting such a disk as sound, since an emptied one could then deny an acknowledged write.

**Test.** `SoundDiskTest.norDoThoseWhoseBrokersNeverHeardOfTheirJoins` is expected to fail.
