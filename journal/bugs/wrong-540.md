# wrong-540: the date that a refusal named restored a deleted index

**Found by** the tester of [wrong-140](wrong-140.md)'s fix, a model, on real processes. That fix caused it.

**Cause.** While shards are ahead, each goes on from its own last write. A deletion is dated by the furthest, which was later than every write to the index that replaced it. The refusal named the last write's date, at which the old index still stood.

**Fix.** It names the name's last deletion if that is later. An exact timestamp before that deletion's date still gives the deleted index, also if a lagging shard gave it to the new one.

**Test.** `RestoreAfterWrongDateTest.theDateThatARefusalNamesGivesTheIndexThatWasMadeAnew`.

**Cost.** None.
