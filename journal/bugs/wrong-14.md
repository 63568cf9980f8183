# wrong-14: a record can pose as a block

**Fixed.**

**Found by** the tester of suspects (a model), and in the project's own records.

**How it showed.** An id that looks like a block, and one flipped bit in the size of the real block, put a record in the log that nobody sent.

**Cause.** A read stepped over a damaged block by its claimed size, and blocks in objects have no mask. A broker's scan searched every byte for blocks without a mask, in files of 0.2.0, and also in any file whose header was damaged.

**Fix.** A step over a damaged block needs a proof (`DamagedBlock`): the checksum holds once the size and span are mended, or one other damaged byte explains it. In objects, a sound copy of that block in any other object also gives
the size (`BlockSearch.salvage`). A broker takes a block without a mask only at the start of a frame or after such a step, and only the first frame can say which file it is in.

**Wrong guess.** The first fix took a claimed size and span that agreed with the next block. Three flips could arrange that. It was then thought that only a mask in objects would close it.

**Looked at too.** `TableRepair` takes no block from beyond a table's end, and was left alone.

**Test.** `DamageTest.aRecordDoesNotPoseAsABlockAfterThreeFlipsThatAgree`, and in the brokers' `StoredFormatTest`, `aPayloadIsNotTakenForABlockWhenItsFileHasLostItsHeader` and `inFormatOneNoPayloadIsTakenForABlockAndOneFlipCostsOnlyItsBlock`. Each was seen to fail without the fix.

**Cost.** If a block has no sound copy and damage in more than one byte, the rest of its run cannot be read. That also holds for any damage to a block of over 512 KiB outside its size, span and checksum, and for more than a bit in one of over 16 KiB.
In a file of 0.2.0, such a block costs that broker the rest of the frame, which it refills from its peers. No format changed.

**Left.** A checksum is no signature: damage that is arranged to fit a posing record in size and span, and goes further, passes by luck at most once in a thousand times.
