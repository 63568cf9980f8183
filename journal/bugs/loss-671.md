# loss-671: a broker drops the sound blocks of a file that has lost its id

**Fixed.** **Found by** the simulator, in seed 379 of a build between two commits. A developer, a model, traced it. It has nothing to do with the rolls that were being changed.

**How it shows.** One file of a broker takes three faults: it swaps names with another, and its header and its first frame are overwritten. After a restart the broker finds none of its blocks, and later deletes it.
In that seed it held the last sound copy of an acknowledged block. The shard waited, and gave no position twice.

**Cause,** by reading. Blocks are masked with their file's id, and `FileScan` takes that only from the name, the header and the first frame. Later frames have it too, but a payload could imitate one of those.

**Fix.** A scan of such a file tries every id that the folder's names give, since no user knows those either. It costs up to 2 MiB during that scan.
It does not help once the file that took the name has been deleted too.

**Test.** `BrokerDamageTest.blocksOutliveTheirFilesNameHeaderAndFirstFrame`.
