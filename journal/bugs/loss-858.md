# loss-858: a copy of the bucket that was made while nodes ran can take the real one's place

**Open.** It is what [loss-7](loss-7.md) left. **Found by** a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** You copy the bucket while nodes run, and start services on the copy while no node on the real bucket answers. The real bucket is refused from then on, and writes that the copy lacks cannot be read.

**Cause.** The label changes only once in a run, so the copy has it, and its first upload renews it.

**A failed attempt.** Every put of data stored and recorded a new label before it was confirmed, so that no copy with the present label lacks a write. The test below passed. But writes then need the metadata, and three tests of `CheckedBucketTest` failed, such as `twoOnOneBucketDoNotWaitForAbsentMetadata`.

**Not built.** A start could audit the bucket, but would then refuse one that has merely lost an object.

**Test.** `LiveCopyTest.aCopyThatLacksWritesDoesNotDisplaceTheBucket` is expected to fail.
