# wrong-5: a node that woke answered from the past with a 200

**Found by** the testers of reports, suspects and records, which are models.

| How it showed | Cause | Fix |
|---|---|---|
| A price of 20 s ago | `Lag` began a new measurement on waking, and so looked fresh for 3 s | After a gap of 3 s a replica refuses searches until it has reached tails that it asked for since |
| A search that missed a refresh | Without the metadata it went by the last known refresh, and said `unconfirmed`, which stock clients ignore | It waits 10 s for the metadata, and then gets a 503 that says why |
| Empty pages at an acknowledged position | A deposed writer's word was taken | An empty page needs a confirmed tail, or is a 503 |

**Elsewhere.** A lagging replica was told to answer as soon as the fresh one was 100 ms late; now only after 2 s, or if the others refuse or are down. A write whose `refresh=true` could not be stored got a 200 with the same flag;
now it gets a 500, or a 503 with a key, that says that it is applied. The simulator and the outside checker no longer excuse flagged answers.

**Wrong guess.** Asking the writers for their tails when the metadata is away. A node cannot tell an outage from being cut off with a deposed writer, nor know of a writer that has joined since.

**Tests.** Three in `FreshnessTest`, which replace `searchesGoOnUnconfirmedWithoutTheMetadata`, and `StaleAnswersTest`.

**Cost.** **Searches stop while the metadata has no majority.** Consumers still get records then, but a 503 in place of an empty page. Each empty page costs a read of the metadata and a call to the writer. Not measured.

**Left.** A replica that is neither paused nor cut off (wrong-27), but too slow for its writes, still answers when no other can. Such answers reflect every refresh.
