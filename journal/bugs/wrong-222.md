# wrong-222: old runs that are cut off together serve stale reads beside new runs at their addresses

**Fixed.** **Found by** a tester (a model), on real processes, 2 of 2.

**How it shows.** Every writer and indexer is cut off from the rest, and they still reach each other. They are started anew, at least one under its old address, as force-deleted pods are.
The new runs join and acknowledge a write. The old ones go on answering gets and searches without it.

**Cause.** `ServingNodes.isStranger` compares only addresses, so such a run is not announced and needs no sponsor. `PeerVersions` lets the old runs confirm each other's state for ever.

**Fix.** Old and new runs need a third party, and one that cannot be started anew as well.

- A run that replaces another first commits a `RestartNotice`. It joins once a listed run of a writer or indexer, most brokers, or the archive in the bucket has that version.
- A read without the metadata also asks half of the brokers and the archive (`ArchiveEnd`), and fails if they know of a notice that it lacks. A peer counts only if it is the listed run.

Any of the three will do for the new run, so it can join without the bucket, or without brokers. The reader needs all three.

| Not taken | Why |
|---|---|
| The services' memory in place of the bucket | They keep nothing, and are started anew as readily as writers |
| Announce every new run whose disk is a copy | A copy looks like the disk itself ([wrong-70](wrong-70.md)) |
| Announce every new run | After a power loss no sponsor is left, so it needs an operator |
| A lease on reads without the metadata, which new runs wait out | A clock would carry safety, and reads would end in a long outage |

**What failed.** At first a reader had to reach whatever version a broker or the archive had. Nodes that were merely cut off then stopped reading as soon as the metadata judged them down. They now ask only about notices, and build the archived state if they must.

**Test.** `ReplacedRunsTest`. The earlier test also required reads from old runs that reached no broker. They are now refused, since new runs may have joined on the brokers' word.
`outage.pml` has no part for old runs that live on.

**Cost,** not measured. Without the metadata, gets and searches also stop if the bucket is away, or most brokers are away or have restarted. Each waits for a listing and a get in the bucket, and every node that is asked makes up to 20 such looks a second.
A restart of a writer or an indexer takes one more commit and one more call.

**Beyond the faults that are survived.** If most brokers also run twice, on copies of their disks or empty ones, the new ones vouch for the new runs and the old ones for the old. Stale reads are then possible until the notice is archived, which takes about a second if the new side reaches the bucket. No test forces that.
