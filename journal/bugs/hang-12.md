# hang-12: long work starts again, and never ends

**Open. No fix has been tried.** Found by the testers of the index and of suspects, who were models, and in the project's own records.

| How it shows | Cause |
|---|---|
| After a coordinator's restart, a long-dead indexer gets its copies and its hold on cleanup back, and a stalled build is never given up | `Fleet.Watch` and `BuildDeadline` keep their clocks in memory |
| A join of many partitions is outrun by their snapshots, in some runs | `Seeding.run` |
| A drain starts again at each restart of a broker | `CopyCommand.AdoptCopy` refuses the whole copy |

**Test.** `ReplicaMoverTest.anIndexerThatWasGivenUpGetsNothingBackFromANewCoordinator`, expected to fail. The join and the drain have none.
