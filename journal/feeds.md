# Feeds in and out

Trials as a platform team met three dead ends. A restarted feed could not learn where it was. A follower of the log kept prices that the index had refused. And no file could carry an index to a cluster with more shards.

## Named producers

Shards drop duplicates each by itself, so a name's next holder has to work out from their last entries whether the last request is whole.

| Question | Options | Chosen |
|---|---|---|
| What came before a request that is there in part | The first plan had each entry carry the previous sequence. But `_append` does not state it, and a gateway that asks for it can hear a deposed writer, and would then log a wrong number | Each shard keeps the sequence before its own last. That comes from the log alone |
| A request that skips a pending one, or reuses a sequence in other shards | Trust the client; or ask every shard before each request | Ask. It costs a round trip to each writer (with one, medians of 2.6, 2.3 and 2.8 ms against 2.2, 2.0 and 2.4), and a name waits while any shard is down |
| The rest of a request whose index was deleted | The usual derived id has a date, and is forgotten after a day. The request would then be pending for good | Fifteen fixed ids for each name, kept with it |
| Knowing of a gap after cleanup has passed it | The chain forgets it, and a shard may have lost the name's only entry | The takeover puts the metadata's version in its checkpoint. Ids are versions, so one number covers all names |
| Deleting | One commit would let shards forget the name before a recovery was sure to know that it had gone | Retire it, wait for the archive, ask the shards, and then remove it |

An entry of any other producer is as large as before, and costs a few tests of one bit.

The simulator found one mistake, in 2 of 90 runs: a fenced holder whose successor had used its sequence was told "other content" and not "fenced". With the rule for gaps taken out, 1 of the 14 usual runs fails.
The Kafka example was killed ten times during switches, once in the middle of a request, and each of 138,200 adds counted once.

`load` could number its requests by rows. But a second run reads the file by the mapping that the first has declared, and may reject other rows, so a count could skip a row that was never loaded. So the sequence includes a checksum of all batches so far.
It uses one name, so that an abandoned load leaves only one behind, and joins waiting batches into requests of up to 8 MiB. At first that was slower than the pipeline. On 8 cores, 150,000 documents of 1 KB took 6.4, 5.6 and 6.1 s against 4.8, 4.3 and 4.3, run alternately.
We guessed that the cause was encoding a request only once the one before is answered. It was not: taking the name and deleting it each waited for the archive of the metadata, which stored such a change only at its next second. Now it starts at once, as it does for an index.

| The archive starts | A request is encoded after the last answer | During the last request |
|---|---|---|
| At its next second | 7.2, 6.1, 6.2 s | 6.9, 5.9, 6.1 s |
| At once | **5.9, 4.3, 4.4 s** | 5.7, 4.8, 5.0 s |

Each row is one cluster, with its two loaders run alternately. The early encoding was committed as "Encode a load's next request while the last is under way", and taken out again.

## Exports

A scroll would have needed no new code, but its view is at no one position: a price shows at once, and new text only after a refresh. A replay of a base has exact positions, but first downloads a snapshot. So a replica copies its table, as it does for a digest. Those 150,000 documents are exported in 3.1 to 3.6 s, with the start of the command.
`load` infers types, and an undeclared number cannot be declared in OpenSearch's words. So an export is loaded by a path of its own, into an index that is made from its whole definition.

## Changes

Only the last option was built.

| Option | Cost |
|---|---|
| A note in the store for each change | The simplest. But 1,000 writes a second of 1 KB are 170 GB in two days before compression, on every copy and in every snapshot |
| Pages in the bucket | An uploader, an index of pages and their cleanup, and no snapshot may pass what is not uploaded |
| The latest in memory, and a replay of a base for the rest | Nothing is stored, and it covers the time before the feed was on. A reader that lags costs a scratch copy of its partition, and waits for it |

`PartitionBench shards=1 warm_s=60 timed_s=60 changes=…` gave these for applying one write of the storefront's mix, alternately, on cores that were busy with other work:

| The feed | µs | KB of garbage |
|---|---|---|
| Off | 9.8, 11.5, 12.1 | 6.9, 6.9, 7.0 |
| On | 19.5, 21.3, 21.7 | 11.6, 12.2, 12.1 |

On a quiet cluster of real processes, the apply thread took 4.3, 4.0 and 3.7 µs for a change of a price with the feed off, and 9.6, 9.1 and 8.7 with it on. One reader then got 100,000 changes in 1.3 s.

A change of a price otherwise never reads the document's text, and here it is decompressed and joined. Every copy pays that, so the feed is off by default. When it is off, a round looks up one setting and a write tests one field.
Keeping only the row, and joining it when a reader asks, should save most of it, but would hold on to segments. How fast a replay catches up has not been measured.

## From outside

`run.py feeds 1` has run once, through 21 faults, on cores that other work kept 94 to 99% busy. All 288 takeovers of names, 51,770 changes and 103 exports agreed with the replay of the log.
The run still failed. The cluster did not turn green within 90 s of the last fault, while the metadata kept electing leaders and shards kept falling back, and one 500 came at the very edge of its hold. [The checker had starved its own nodes](last-check.md), and the seed has passed since.
No takeover in it found a request in part, so only the simulator and the Kafka example have covered that.
