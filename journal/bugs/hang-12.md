# hang-12: long work starts again, and never ends

Found by the testers of the index and of suspects, who were models, and in the project's own records.

## A restarted coordinator forgot its clocks

A long-dead indexer got its copies and its hold on cleanup back, and a stalled build was never given up, because `Fleet` and `BuildDeadline` counted in memory. `Stopwatches` now stores each whole minute
of such a wait, and the next coordinator counts on. A stored date would have let one wrong clock give up an indexer at once.

It costs a commit a minute while something waits. A coordinator that never runs for a minute counts nothing, and a new one forgets that a build's patience had been doubled.
The tests are the last two of `ReplicaMoverTest`.

## A drain started again at each restart of a broker

`AdoptCopy` refuses a copy that an earlier run confirmed, since that run's disk may be gone, and `Drainer` then began anew. It now finds the copy's tail, which gives each block its second copy again, and offers it in the name of the present runs.
`Drainer` also always began at shard 0, so eight shards whose copies kept failing held up all the others. Shards now take turns.

The tests are `ChangesTest.aDrainEndsWhileOneBrokerKeepsRestarting` and `shardsWhoseCopiesKeepFailingHoldUpNoOthers`. `aDrainKeepsItsOriginalWhileACopyIsOnOneBroker` holds the safety that the refusal gave.
That test was later found to pass without the refusal, since the coordinator sent the blocks again from memory. It now restarts the coordinator first.

## A join was outrun by its parents' snapshots

`Seeding` read every manifest first and downloaded in turn, so later parents' packs had been swept by then, and it began again with the first. It now takes each parent's latest snapshot at its turn, and repeats only a parent that is overtaken.
The test is `JoiningTest.aJoinEndsThoughItsParentsReplaceTheirSnapshotsFasterThanItReadsThem`.

A tester read that dropping a parent's replaced files could take one that another parent shares. Only files that no parent has now go; that has no test of its own.

**Cost,** unmeasured: one more read of a manifest for each parent that has moved on, and a seal for each copy that met a restart.

**Left.** The segments being copied, eight of up to 512 MiB, begin again if two of their brokers fail during the copy, or the coordinator does.
