# loss-22: a swapped manifest had its snapshot swept

**Found by** reading (a model), as a suspicion. It was reproduced on real indexers in a simulated world, and not on real processes.

**How it showed.** Two partitions' manifests changed places in the bucket. Each sweep kept the packs that its manifest named, and so deleted all its own. With an earlier manifest in the place of the last, the scrub passed and nothing
replaced the snapshot. Once the replicas lost their disks, the partition was gone.

**Cause.** A manifest had a checksum, but did not say whose it was.

**Fix.** It names its own key. `SnapshotObjects.manifestOf`, through which the sweep, the scrub, uploads and downloads all read, calls any other damaged. One of 0.3.0 has no key, and must name only its partition's packs.
A pack that changes places already fails the checksums of its files.

**Tests.** `SnapshotsTest.manifestsThatHaveSwappedPlacesCountAsDamage` and `anEarlierManifestOfTheSamePartitionCountsAsDamage`.

**Cost.** One more field in new manifests.

**Left.** Two manifests of one partition, both from before the upgrade, are told apart only when one is opened.
That is [loss-859](loss-859.md).
