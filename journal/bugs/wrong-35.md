# wrong-35: part of a request, sent under that request's sequence, got 200

**Open in part;** the end says which. **Found by** a tester, a model.

**How it showed.** A feed sent two sales in one `_append`, restarted, and sent them one by one. The first got 200 under the used sequence, where the manual says 409.
So the feed went on, and the second sale was logged twice.

**Cause.** Each shard compared only its own part of the request, and that was the same.

**Fix.** Each entry of an `_append` carries a hash of the whole request, and its number of shards. The hash is a SHA-256 over the entries' checksums and the places of
their writes, so it reads no document again. A receipt keeps the entry's checksum mixed with that hash, in the four bytes that it had, so checkpoints keep their format and
size. A receipt of 0.4.0 is the checksum alone, and still matches. Keyed requests need none of this, since their claim covers the whole.

**Tests.** `ReusedSequenceTest`.

## Requests that share no shard

Such a request met no shard that knew of the first use, and was logged as a new one. So was one under an earlier sequence.

**Fix.** `SequenceCheck` asks all the other shards before anything is sent. If one has this sequence or a later one, the request gets only the acks that it already has, or 409.

| Option | |
|---|---|
| **Ask every shard, and pass over one that is away** | Taken |
| Wait for every shard, as named producers do | One broken shard would stop every `_append`, and so would one dead writer in an outage of the metadata. Both break a promise |
| A claim in the producer's home shard | The same for that shard's producers, and consumers would see a record for each request |

**A wrong turn.** The first form matched the other shards' entries against the request. A refused rival may have logged a part there, and the true resend then got 409.

**Cost.** One more round trip for each `_append`, with one message to each writer and about 30 bytes for each shard. When a shard goes away, appends to the others wait up to 0.45 s, and then 20 ms each. The Java producer is not affected.

## While the first use's shards are away

The other shards then saw just what they would if the sequence were free, and logged the request.

**Fix.** The question that `SequenceCheck` puts to the writers also says which shards the sequence goes to, and each writer keeps that in memory (`SequenceNotices`). A silent shard is passed over only if some writer's
notices of the producer are complete, and none has this sequence going there, or a later one anywhere. Otherwise the request gets 503 until the shard is back, and then its 409.
A writer's notices are complete for a producer that was issued since it started, or once a request of it has been checked and logged. A notice proves no use, since that request may have got 400, so it never gives a 409 by itself.

| Option | |
|---|---|
| **Notices in every writer's memory** | Taken |
| A claim in the producer's home shard | Exact, and weighed again but not built. Claims take positions, so a consumer that expects the log to hold just its producers' writes would fail. An `_append` would take two trips to the log in turn, which on objects is two PUTs. A broken shard would stop its share of all producers |
| A claim that takes no position | Backends, witnesses and takeovers all count by positions |

**Cost.** About 30 bytes in each question, one more message to a writer that was asked nothing, and at most 4,096 notices in a writer. The Java producer is not affected.
If every writer has restarted or forgotten a producer while a shard stays away, that producer waits for the shard. A new one does not.

**Tests.** `ReusedSequenceTest` and `SequenceNoticesTest`.

## Two requests at once

A tester saw both logged. Each had asked the other's shard before the other's entry arrived.

**Fix,** from level 6. A notice *bars* its sequence from all other shards, at every writer. The bar cannot be final, since the request that set it may get 400, and its corrected form needs the sequence.
A request that hears of a rival is checked again with a higher *ballot*. Only if that finds no use are its own bars lifted, and not by a writer that has heard a higher ballot. A contested sequence keeps its bars when the producer goes on, for the last eight. `testing/model/rivals.pml` needs both the second step and the ballots.

**What failed.** At first every notice lifted its own bars, and a request that heard of a rival asked that one's shards again. An entry that was on its way while a resend lifted its bar, or while the next sequence cleared it, still landed: a tester, a model, saw both logged in 2 of 803 pairs, and in 5 of 176 beside paused writers.
Asking again at once let both rivals bar each other for a whole simulated minute. A random pause of up to 0.1 s ends that.
By reading, a resend that completes an earlier layout of an alias would have barred its own rest, so it lifts those bars.
A grant to the first hash, by one writer for each producer, was not built: nothing tells that writer for sure that a request was refused.

**Cost.** A writer looks up each entry's producer, if it has any notices. A request waits for a writer that has only its own shards too. One whose sequence has been announced for other shards, as after a 400 or a swap of its alias, takes that pause and two more round trips.

**Tests.** `ReusedSequenceTest.ofTwoRequestsThatAreSentAtOnceOnlyOneIsLogged`, and the two that begin with `anEntryThatARivalHasBarred`.

## What is left

**Open.** The first use was sent while one writer was cut off, and the second while only that writer answers, with no takeover of the first use's shards. No node takes part in both, so a fix has to refuse one of them, although each alone
must be taken. `otherContentWaitsIfTheWritersThatAreLeftWereCutOffFromTheFirstUse` is expected to fail.
A writer that misses a rival's notice, or restarts, and then takes a shard over before that shard's entry comes, is the same case.

A majority of writers for every notice would end it. But with two writers, each half of that history is what one dead writer looks like, so one dead writer would stop every `_append` until its shards had moved, and for all of an outage of the metadata.

**Left to try.** A request that a writer has not heard could leave its notice with the metadata members, and one that passes over a shard could ask them. That costs a round trip during a fault, and leaves only an outage of the members as well.
