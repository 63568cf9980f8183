# crash-7: bundled stores run out of heap

**The reads are bounded; the tombstones are open.**

**Found by** the stress tester and the tester of public reports (models).

**How it shows.** With one store down for hours, the others run out of heap. Quick changes of `partitions` stop one.

**Cause.** Tombstones stay in memory until the absent store has them. `PackReader` limits downloads for each copy, and `S3Api.get` has no budget.

**Fix, of the reads.** A store fetches at most 32 MiB for large reads at a time, and refuses one that has queued for 5 s. Reads of up to 256 KiB do not queue.
`ReplicationTest.largeReadsTakeTurnsAndASmallOneWaitsForNone` fails without it. What it costs large reads was not measured.

**Left.** Tombstones still pile up while a store is down. Dropping them means that the absent store must not count as a copy until it has compared every key, which changes the protocol's safety argument, and was not tried.
`ReplicationTest.deletedKeysDoNotPileUpInMemoryWhileANodeIsDown` shows it. `PackReader` was not changed.
