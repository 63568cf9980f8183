# loss-501: a limited token's producer got acks for writes that no index applied

**Found by** a tester, a model, on real processes and with no fault. The filter of [crash-202](crash-202.md) caused it.

**How it showed.** A token covered an alias's old index, but neither the alias's name nor its new index. After a swap, the rest of a call that was logged in part was acknowledged, and then rejected as if its index had been deleted.

**Cause.** The alias was no longer shown to that token at all, so its producer took the old index for deleted, and sent the rest as orphans.

**Fix.** Such an alias is shown with the token's own former indexes, and with no write index. The rest stays with the old index, or after a reindex the call fails.

**Test.** `TenantsTest.aProducerLearnsThatItsIndexStillExistsOnceItsAliasHasLeftForAForeignOne`.

**Cost.** Later calls are refused for want of a write index, and not as denied.
