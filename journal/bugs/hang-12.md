# hang-12: long work starts again, and never ends

**Partly open.** Found by the testers of the index and of suspects, who were models, and in the project's own records.

## Fixed: a restarted coordinator forgot its clocks

A long-dead indexer got its copies and its hold on cleanup back, and a stalled build was never given up, because `Fleet` and `BuildDeadline` counted in memory. `Stopwatches` now stores each whole minute
of such a wait, and the next coordinator counts on. A stored date would have let one wrong clock give up an indexer at once.

It costs a commit a minute while something waits. A coordinator that never runs for a minute counts nothing, and a new one forgets that a build's patience had been doubled.
The tests are the last two of `ReplicaMoverTest`.

## Open, and not tried

| How it shows | Cause | Test |
|---|---|---|
| A drain to the brokers starts its copies again at each restart of one of them | `CopyCommand.AdoptCopy` refuses the whole copy, since the new run would not know that its disk may lack it | `ChangesTest.aDrainEndsWhileOneBrokerKeepsRestarting`, expected to fail |
| A join of many partitions is outrun by their snapshots, in some runs | `Seeding.run` reads every manifest first, and downloads in turn, so later parents' files are gone by then | None |
