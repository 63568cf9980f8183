# hang-10: a shard waits although every acknowledged write has a sound copy

**Fixed in part. The first case is open, and has no safe fix.** Found by the suspects, index and records testers (models), on real processes.

| How it shows | Cause, by reading |
|---|---|
| One flipped bit in a write that only one broker had, and a power loss, close the shard | `Evidence.provesTail` waits when one broker had the block and another has restarted |
| So do a hole beside unrelated damage on one broker, and an empty disk on the other | **Fixed where the damage has taken no block.** Any damage counted as one that might have taken the block at the hole. `FileScan` now knows when every frame is filled with sound blocks, as after a flipped bit in a frame's header or a summary |
| A takeover waits for a damaged object that nothing needs | **Fixed where the watermark accounts for the object.** See below |
| A flipped bit in a manifest ends snapshots and cleanup | **Fixed.** The format was left out of the checksum, so damage passed for a later release's file. Stored manifests are unchanged, and `SnapshotManifestTest` flips every bit |

## Why the first case must wait

| | A | B | C | The block |
|---|---|---|---|---|
| One bad disk | Syncs the block, which then rots | Has not synced it yet | Has not either | Was never acknowledged |
| Two bad disks | The same | Syncs it, and returns with a copy of its disk from just before | The same | Was acknowledged |

Let the power fail just after the acknowledgement. A writer keeps nothing on disk, and commits nothing for a write, so every disk in the cluster is then the same in both runs. The second has no sound copy, and must wait
rather than give the position again. So the first waits too. Only a record of each write outside its brokers could part them, and even that could not undo the wait for a write that was recorded and not yet answered.

Since 0.6.0 [witnesses](../witnesses.md) keep such a record, so the two runs do differ on their disks. Nothing uses that here yet. A missing note proves nothing unless every node answers, and a lone witness may have an old disk too.

Correcting the bit from its CRC-32C was rejected: other damage to a block of 1 MiB would pass for a single bit once in 500 times, and be served.

Health now names the way out, which takes the operator's knowledge that no disk was restored. Where two disks have really failed around a hole, there is none but a disk that has the block; `declare-lost` of one broker must lose nothing.
That includes damage that has taken a block of another segment, since the header of a damaged block proves nothing.

No transition was added to the takeover, so the Spin model is unchanged.

## The object that nothing needs

`BucketScan.mayHideTail` knew only one proof that an unreadable object hides no tail: a run that was first sent in a later one. Windows replace those. The watermark now also says below which sequence every upload had ended when
its spans were taken. Whatever such an object confirmed is in the spans, and the seal must find that much. An object that is merely below the watermark proves nothing, since it may have been on its way.
The watermark has a new version for this; the old one is still read.

An unreadable object of a dead service's last 10 s still holds the seal. It may have been confirmed while the metadata's members did not hear, and then nothing else that survives differs. Health names the way out: restore the object, or delete it.
After a deletion the witnesses still hold the shard if they know of a later position. `DamageTest.anUnreadableObjectThatAWindowHasReplacedHoldsUpNoSeal` fails without the fix, and `aLostObjectHoldsUpASealIfItWasOnItsWayWhenTheWatermarkPassedIt` guards it.

**Tests of the brokers.** In `BrokerDamageTest`, `damageThatHasTakenNoBlockDoesNotMakeAHoleALoss` shows the fix. `damageToTheOnlyCopyOfAnUnconfirmedBlockDoesNotHoldATakeover` is the first run above, and is expected to fail;
`aDamagedCopyBesideAnOldDiskHoldsATakeoverAndNamesTheWayOut` is the second.

**The bundled store** stopped for an unlisted file with a flipped bit in its header. Files now have the header twice (format 2; format 1 is still read), which costs a header's bytes for each.
`LastCopyTest.oneDamagedHeaderOfAnUnacknowledgedPutStopsNothingAfterAPowerLoss` shows it. A lost first sector still takes both, and the store must then wait, as in the table above.

## A fix that was built and taken out

A takeover went on if no earlier owner was left, every witness answered, and none had a later note. That ended both waits, and caused [loss-730](loss-730.md).
Its known forms could be guarded, but a lone witness with an old disk looks like one that was never told. So any such proof trades the wait for a loss.
`UnreleasedTailTest` has the two waits, which are expected to fail, and the cases in which a shard must wait.
