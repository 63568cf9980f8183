# loss-205: the bucket's copy of the brokers' log is trusted too soon, and used too little

**Fixed** in 0.6.0. It takes the loss of two brokers' disks. **Found by** a model, by reading. Shown in the simulator, and not tried on real processes.

| How it shows | Cause | Test |
|---|---|---|
| Listings are two minutes late, and every disk is lost. `recover --accept-loss` gives up five writes that are 74 s old, although the bucket has them | `ChainRebuild.addSpares` knows only the packs that one listing shows | `SparePacksTest.packsThatTheBucketListsLateComeBackToo` |
| The bucket confirms a pack, but stores zeros. The brokers have its write for 70 s more, and nobody copies it again. After their loss the shard waits for that pack | `SparePacker` counts a pack once its put is answered | `SparePacksTest.aPackThatWasDamagedOnArrivalIsMadeAgainWhileTheBrokersHaveItsWrites` |
| Two brokers are declared lost, and the third lacks the last write. The gap begins at that write, although a pack has it | `Takeover` asks only the brokers for the segment's end | `TwoBrokersLostTest.aWriteThatTheBucketHasACopyOfIsNotGivenUp` |

**Fix.** `PackNames` files each pack's key under a numbered name before the pack is put, so `SpareSurvey` finds it by gets, and the shard waits until a listing shows it too. [The options](../pack-names.md).
A pack is read back before it counts, and before the next is put. So an heir and a survey need to check only the last one. A takeover after `declare-lost` takes the longer of the third broker's copy and the packs. `GapWatch` counts every stored pack again.

**Cost.** One small put and one whole get for each pack. After `declare-lost` of two brokers, a shard waits for the bucket unless `archive=off`.

**It leaves** a pack that rots after it was read back. That is noticed only when its segment is due to leave the brokers. If their disks are lost first, that is [hang-640](hang-640.md). Packs of 0.5.0 have no names, so only a listing finds them.

**A test that passed by its seed.** `crashesInTheMiddleOfMovesLoseNothing` wanted a moved segment's bytes off every disk after 8 s. With the new requests, seed 1 still had them, on brokers that already answered "trimmed".
By `Regrouper`'s rules a shared file is rewritten only once it has settled, and later segments were still moving. The test now waits for that.

**A wrong guess.** A flipped bit in a pack's first byte did not shorten the recovered log.
