# hang-10: a shard waits although every acknowledged write has a sound copy

**Open, but for the manifest. No fix was tried for the rest.** Found by the suspects, index and records testers (models), on real processes.

| How it shows | Cause, by reading |
|---|---|
| One flipped bit in a write that only one broker had, and a power loss, close the shard | `Evidence.provesTail` waits when one broker had the block and another has restarted |
| So do a hole beside unrelated damage on one broker, and an empty disk on the other | The same rule counts two failed disks |
| A takeover waits for a damaged object that nothing needs | `BucketScan.mayHideTail` |
| A flipped bit in a manifest ends snapshots and cleanup | **Fixed.** The format was left out of the checksum, so damage passed for a later release's file. Stored manifests are unchanged, and `SnapshotManifestTest` flips every bit |

In the first two, the brokers' answers are the same as if the block had been confirmed and its second copy lay on an old disk. So going on needs new evidence that a restarted broker's disk is its latest;
without that it would trade a wait for a loss. The runbook has the operator's way out.

**Test.** `BrokerDamageTest.damageToTheOnlyCopyOfAnUnconfirmedBlockDoesNotHoldATakeover` is expected to fail, and shows the first.
