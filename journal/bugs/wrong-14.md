# wrong-14: a record can pose as a block

**Fixed for one and two flips; a part is open.**

**Found by** the tester of suspects (a model), and in the project's own records.

**How it shows.** An id that looks like a block, and one flipped bit in the size of the real block, put a record in the log that nobody sent.

**Cause.** `Fetcher.soundBlocks` steps over a damaged block by its size, and blocks in objects have no mask.

**Fix.** `RunSalvage` first looks for a size, within one damaged byte of the claimed one, and a span with which the block's checksum holds. Failing that, the claimed size and the claimed span must agree with the block that follows.

**Looked at too.** `TableRepair` takes no block from beyond a table's end, and was left alone. Brokers' files of 0.2.0 have no mask; their scan was not changed, and was not tried.

**Test.** `DamageTest.aRecordThatFitsTheRestOfItsRunIsNoBlockEither`. Its case of one flip was seen to fail before the fix.

**Cost.** A read of a damaged block tries about a thousand sizes, and a checksum for each that ends at a sound block. No format changed.

**Left.** Damage to the size, the span and the payload of one block, in which the first two agree with a posing record, still passes: `DamageTest.norIsItAfterThreeFlipsThatAgree`. Closing that takes a mask in objects, which is a new format.
