# wrong-2140: after a gap, the log told consumers to delete a live index

**Found by** a tester, a model.

**How it showed.** An index had once been deleted and made again, and a consumer began later. After a `promote` that lost nothing, or `recover --accept-loss`, the log had that old drop again. The consumer had never seen the first, and wiped its copy.

**Cause.** With any gap, `RecoveredNames` had every name's last drop logged again, in case the gap had taken it.

**Fix.** A drop that had finished in the recovered state was durable before that state. So it is repeated only if the recovery knows that older log is missing: if brokers or a shard's writes are lost and the deletion is recent, or if the bucket itself lacks something.
Indexers and restores cross a gap by the `Deletion` on record in any case.

**Cost.** If old disks of brokers hide a loss from every witness, a consumer may miss a drop along with the other records in that gap. [wrong-2270](wrong-2270.md) is what remains.

**Tests.** `ClusterRecoveryTest.aGapAfterAWholeLogRepeatsNoDrop` and `MirroredIndexesTest.aPromotionRepeatsNoDrop`.
