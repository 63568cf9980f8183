# hang-14: too many fields stop a partition's indexing

**Open, and not tried.**

**Found by** the tester of records, a model, in `journal/field-memory.md` and `journal/search-tier-under-load.md`.

**How it shows.** A batch whose fields do not fit waits for memory, and every index of its partition waits behind it. Health says so, gets go on, and nothing is lost. Deleting the index does not help; a larger heap does.

**Cause.** `SegmentJobs` holds one refresh until `FieldMemory` has room, and never plans it again, so the batch keeps the deleted index's documents. A shard is searchable only up to its first pending write, whatever its index.

**What it needs.** A refused batch must be given up and planned again without the widest index, and positions must be searchable for each index. Counting multi-fields (crash-4) brings this wait in place of a crash.

**Test.** `FieldMemoryTest.deletingTheIndexesWhoseFieldsDoNotFitLetsTheOthersGoOn`, which is expected to fail. The disks and the brokers' load in a backlog have no test, and were not run again.
