# Bugs in the object store and its client

- A node dropped an object that its old disk had brought back, and reported itself whole before the file was unlinked. A crash and a second lost disk then revived the object. Found by `ChaosTest` over thousands of seeds; `aNodeIsNotWholeUntilWhatItsOldDiskBroughtBackIsGoneForGood`.
- A node that held a stale tombstone for a key did not count as a witness of its later delete, so another node's old disk revived the object. Found by reading the same failed histories; `aNodeThatHoldsAnOlderTombstoneStillWitnessesADelete`.
- Every GET of an absent key closed its connection, now and then under another request, which failed: the call completed inside the SDK's read, and the SDK took that for a cancellation. 1,500 such GETs opened 1,500 connections; now they share one. Found by `MinioBucketTest` failing in 2 runs of 7; `ConnectionReuseTest`.
