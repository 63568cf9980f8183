# hang-41: one failed link between two zones stopped all searches

Found by a tester (a model), with firewall rules between real processes.

**How it showed.** Two of three zones lost only each other. After 10 s every search failed, although losing a whole zone fails none. A gateway that missed one writer failed that writer's gets.

**Cause.** Every writer still reached the metadata, so no shard moved. Appends could go through another writer, but `LogReader` asked only a shard's owner. So each indexer was cut off from some shards, and refused searches.

**First fix.** Polls and questions for tails went through another writer, each with a message of its own. That left out requests to indexers, and clusters with no writer in the third zone.

**Fix.** `NodeDetours` wraps a node's network, and takes any request to a writer or an indexer through a third node. That node passes bytes on, so it needs no message for each kind of request, and coordinators can help too.

- An indexer may rightly hold a call for seconds, so silence only starts a ping. Other ways are tried once that is unanswered too.
- Open reads are sent again by the new way, and appends by their router ([loss-60](loss-60.md)). Otherwise the first search after a cut waits out its 10 s.

**Wrong guess.** That writes needed nothing, since clients have detours. In 7 of the first 60 seeds of `LinkTrial`, a gateway's document writes got 500: it reached no writer at all. Its router now has the same wrapper.

**Tests.** `CutLinkTest`, and `LinkTrial` for any seed.
