# crash-7: bundled stores run out of heap

**Fixed.**

**Found by** the stress tester and the tester of public reports (models).

**How it showed.** With one store down for hours, the others ran out of heap. Quick changes of `partitions` stopped one.

**Cause.** Tombstones stayed in memory until the absent store had them. `PackReader` limits downloads for each copy, and `S3Api.get` had no budget.

**Fix, of the reads.** A store fetches at most 32 MiB for large reads at a time, and refuses one that has queued for 5 s. Reads of up to 256 KiB do not queue.

**Fix, of the tombstones.** When one store has been silent to all the others for 5 s, they reach a horizon among themselves, and let tombstones go. The absent one comes back with deleted objects although it is caught up,
so a witness now outvotes it, in reads too, and also beside an old disk. `StoreReplica` has the rules that keep a witness true. The same goes for a store that is long in catching up, and, since a tester (a model) showed them, for one whose disk hangs or that goes just as another returns. Behind one cut link, a store takes over the horizon of the peers that it reaches.

**Option not taken.** Keeping tombstones on disk changes no protocol, but each lookup and listing would have to read them, and the disk would fill instead.

**Found on paper, before it was built.** A put that only the absent store has, over an older object, would have been dropped there, which made that store a witness against the older object. So a holder that has any object of the key is no witness.

**Wrong guess.** The others first waited a minute, and the pause between comparisons grew with the tombstones too. The case on real processes, which sends hours of deletes in minutes, still ran out of heap. It did so with both mended too, since nothing slowed the deletes. Past 150,000 tombstones, those that add a key to memory are now refused.

**Looked at too.** The HTTP server already bounds answers that wait for slow downloaders. `Compactor` fetched up to 64 ranges at once, gaps included, outside its share; they now have a share of their own.

**Test.** `ReplicationTest.deletedKeysDoNotPileUpInMemoryWhileANodeIsDown`, `largeReadsTakeTurnsAndASmallOneWaitsForNone` and `FailingCallsTest.compactionFetchesNoMoreThanItsShareAtOnce` fail without their fixes. `AbsenceTest` forces the returns.
`ChaosTest` has a third run, with long absences; 1,800 seeds of each of the three passed.

**Cost.** An absent store counts as an old disk: if both others also lose their inventories before it is back, deleted objects return as garbage. What the budgets cost large reads and compaction was not measured.

**With two stores away,** or in the state of [hang-25](hang-25.md), no tombstone can go. The cap refused only deletes of unknown keys, so putting and deleting new ones still grew memory without bound. Past the cap, new objects are now refused too,
once as many keys have come since the horizon last rose. A mass delete in a healthy store therefore refuses no put. `AbsenceTest.withTwoAwayNewKeysAreRefusedBeforeTheirTombstonesFillTheHeap` fails without that.
