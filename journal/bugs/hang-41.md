# hang-41: one failed link between two zones stopped all searches

**Open in part.** Found by a tester (a model), with firewall rules between real processes.

**How it showed.** Two of three zones lost only each other. After 10 s every search failed, although losing a whole zone fails none. A gateway that missed one writer failed that writer's gets.

**Cause.** Every writer still reached the metadata, so no shard moved. Appends could go through another writer, but `LogReader` asked only a shard's owner. So each indexer was cut off from some shards, and refused searches.

**Fix.** `ReadDetours` sends polls and questions for tails through another writer, once the owner has been silent for 0.4 s. It probes several at once, since those in either of the two zones are of no use.

**Still open.** Requests to indexers take no detour: they go to another replica. So a node that reaches no replica of a partition fails its own reads.

**Test.** `CutLinkReadsTest`.
