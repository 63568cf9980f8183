# loss-730: old notes of witnesses overruled two brokers' receipts

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** A writer was the only witness of ten writes, and lost its disk. One of their blocks was damaged on both brokers. The shard opened without all ten, where 0.5.0 waits.

**Cause and fix.** A fix of [hang-10](hang-10.md) took a missing note for proof. It was taken out, so that wait is back.

**Test.** `UnreleasedTailTest.witnessesWithOnlyOlderNotesProveNothing`.
