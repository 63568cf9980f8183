# Bugs found by runs on real processes, and by long runs of the simulator

| Bug | Found by | Test |
|---|---|---|
| After a 3 s stall at 100,000 writes/s, every lane of the client sent its whole backlog at once, was refused, and sent it again. The client's thread was saturated, and waits stayed high for 5 to 10 s. Lanes now take turns at a window for each writer | `scenarios/overload.json` | `WindowTest` |
| While seals were slow, every switch order was refused: its preflight waited for a seal, which a cut does not need | `scenarios/overload.json` | `FallbackTest.aPreflightWaitsForNoSeal` |
| With every object store's disk full, health named only the object log that was waiting, and never the disks | Full file systems | `ReplicationTest.fullDisksRefusePutsAndStillDelete` |
| An imitated power loss sometimes hung a metadata member for 90 s: its loop waited for the dead disk, and so could not confirm the request. A node now stops by itself | The soak, about once in 1,000 faults | `FaultInjectorTest` |
| The load generator ran over 50 ms late when every node restarted at once. Linux gave each of 19 JVMs as much CPU as the generator, because each had a session of its own. `nice` alone changed nothing, and ZGC made it worse | The soak, seed 104 | The promise `generator_keeps_time` |
| Logs had stack traces for a cancelled S3 call and for a merge on a full disk, although both were handled | The soak, and full file systems | None: only the logs changed |
| A flipped bit in an open Lucene file made Lucene throw an unchecked exception, which stopped the indexer: five times in 150 s of steady damage. The files are now checked before a bug is assumed | Flipping bits in a running indexer's files | `SnapshotsTest.damageThatMakesLuceneThrowEndsTheReplicaAndNotTheNode` |
| Nothing checked a segment that was never merged, and a replica that missed a document there could have published the result as a sound snapshot. There is now a scrub, and an upload checks the files that it reuses | Reading the code after that | `SnapshotsTest.aBitThatFlipsInAnIdleIndexIsFoundAndMended`, `noSnapshotIsBuiltOnFilesThatWereDamagedAfterTheirOwnUpload` |
| A removed broker was let go on its peers' word that they were whole, which could date from before its last segment ended. Acknowledged writes were left with one copy, and the loss of that disk lost them. A broker now says as of which version it is whole | Simulator seed 3042992, the only failure in the first 802,000 | `ChangesTest.aBrokerDoesNotLeaveWhileItHoldsOneOfOnlyTwoCopies` |
