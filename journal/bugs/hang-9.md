# hang-9: stuck shards and late readers starved a writer

**Found by** the tester of the log, a model.

**How it showed.** Shards on a dead backend, with no fallback, filled their writer's memory, and its other shards got 429. A thousand readers that were a minute behind stalled a writer until it lost its shard.

**Cause.** `Intake.hasRoom` let a shard that held nothing take an entry of any size, so the shares did not hold. `TailCache.read` walked back from the newest batch for each reader.

**Fix.** A share counts the entry's size (`WriteBudget`). An entry that is larger than its shard's share borrows from a part that the servers which it writes to have to themselves, so large writes to healthy shards pass too.
The cache keeps a signpost for every 64 batches of a shard, and a read starts from one.

**Rejected.** Telling stuck shards by their age: when a backend has just died, none is old yet.

**Tests.** `StuckShardsTest` and `TailCacheTest.aReadFarBehindCostsWhatItReturns`.

**Cost.** The even shares are 36 MiB and not 48. Speed was not measured.

**The first fix left a case.** Three sets of servers of a backend can have loans at once. With three dead and the metadata down too, the backend's other shards took only writes that fit their shares.
A set that answers no knocks now gets no new loan, and is not among the three (`shardsOnDeadServicesStarveNoOtherOfTheSameBackend`). Each further failure can therefore hold three more loans until its shards move.

**So did the second.** Three sets that answered knocks and confirmed nothing, during an outage of the metadata, still took the loans. Simply not counting those would let a dead bucket take one loan for every service.
A set that would be refused a loan now gets a trial append (`PlaceTrials`), and once it passes, sets that had stalled before it do not count against it.
The tests are `shardsOnThreeServicesThatAnswerAndStoreNothingStarveNoOther` and, for the bound, `aDeadBucketTakesNoLoanForEachOfItsServices`.
Each such set costs a trial every 30 s, or one a second at most while it fails them. Its large writes get 429 in the first second of the stall, and during a trial. Servers that pass small appends and swallow large ones can each take a loan, which is [hang-864](hang-864.md).
