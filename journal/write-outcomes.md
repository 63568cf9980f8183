# True outcomes and idempotency keys for stock clients

**Problem.** OpenSearch's clients expect `created`, `noop`, a conflict or a mapping error for each write. The writer
never reads documents, so only a replica can tell.

**Outcomes.** The gateway asks after the ack, with one message for each set of replicas. Having replicas push outcomes
would save half a round trip, but would put a return address in the log and send each outcome once per replica. Storing every
outcome would double the documents indexed. So they stay in memory, and a replica that restarted past one says so.

Measured at commit 0088b66 and with the change below: 16 shards, one writer and one indexer, the whole cluster on 8
cores of a shared, busy machine. Six clients send bulks of 1,000 for 6 s, after a warm-up. One run before the change, and two after.

| | Polls every 10 ms | Polls brought forward |
|---|---|---|
| One update at a time, p50 / p99 | 10.1 / 11.2 ms | 2.1 to 2.5 / 7.0 to 9.9 ms |
| New documents of 450 bytes, CPU of all nodes each | 40 µs | 35 to 45 µs |
| Skewed partial updates, CPU of all nodes each | 14 µs | 12 to 16 µs |

Of that, the gateway's threads take about 4 µs a write.

The first guess was that the extra round trip would dominate a lone write. It was the indexers' 10 ms between polls of
the log. A question about an unapplied position now brings the next poll forward, to at most one in 2 ms.

**Keys.** "Other content is a conflict" cannot be left to the shards that a request writes to, because other content may
go to other shards. A key needs one home.

| Home | Why not |
|---|---|
| The gateway's memory | A retry goes to another node |
| The metadata | A commit per request, copied to every node, and keyed writes would stop while it is down |
| An entry that takes no position | Cleanest for consumers, but a shard's log releases by position, so it would change the protocol that everything else rests on |
| **A claim record in the key's shard** | Chosen. The producer table already tells a resend from other content, and survives takeovers and switches. It takes a position |

The claim's timestamp becomes the issue time of the producer id for the request's writes, so a shard that has forgotten
them refuses a resend, as it does for any producer. Keys have their own table and watermark: sharing them would let a
burst of keys expire every older producer. Five minutes and 8,192 entries keep the table under 400 KB, and each switch writes it once per shard.

**Check.** On real processes, two clients sent plain bulks with generated ids through one node, and two sent every keyed
bulk twice to random nodes, through a switch there and back, a killed writer, a killed indexer and a paused one. All 106,650
plain writes got 201, the slowest bulk in 0.91 s. The 34,850 keyed ones got equal answers. Both counts were exact. One run.
