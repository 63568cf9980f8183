# hang-2001: idle indexers deposed the metadata's leader

**Fixed** in 0.8.0, and in full once the cluster's format is 6. **Found by** a tester, a model, on 71 machines.

**How it showed.** With 120 indexers, the bundled store and a retention of two minutes or more, the leader sent 33 MB in one second of every ten. Elections came in 10 of 22 such periods, and reads waited up to 4.5 s.

**Cause.** Each indexer's `SpareRoom` fetched all nodes' figures to learn whether a store is low. `FullDisks` did so each second, on every gateway that refused writes, and so did every request for health. Periodic tasks were aligned to the machine's uptime, so machines that had booted together asked together.

**Fix.** `Metadata.lowDisks` replaces both fetches. The leader answers with three figures of each disk that is full or low, which is usually nothing. Callers on one node share a fetch of all figures (`SharedRead`), and each process aligns its timers to a random phase.

**Cost.** A request for health that meets others on its node may wait 200 ms for the next fetch. Below format 6 the full figures are still fetched, though no longer at one moment.

**Tests.** `LeaderTrafficTest`, with 6 and with 60 nodes. `ScaleTest` counts every kind of request of writers and indexers at two sizes.

**Seen and left.** While there is no leader, each serving node asks all others what they have seen (`PeerVersions`). A right answer needs them all, and its pace holds a node to 2,000 questions a second. `ScaleTest` therefore has no case without a leader.
