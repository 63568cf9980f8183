# Writing through an alias, exactly once

**Problem.** The Java client's writes to an alias were acknowledged and then rejected by the indexers, and `_append` refused an alias, even for the resend of
a request that was logged before the name became one. Outside checks showed both. The index's name is part of the shard's hash, so a resend
after a swap goes to other shards, which have never seen it. And a Java client does not read the metadata, so it cannot tell that a plain name has become an alias.

The options were weighed on paper. Only the last was built, and its cost was not timed.

| Option | Why not |
|---|---|
| Log the alias's name, and resolve it when applying | The write would lie in another shard than its document |
| Read the metadata before each write | Every write would pay, since any name may have become an alias, and an outage of the metadata would stop them |
| Log a claim that pins each request's index, as keys do | One more durable write for each request. A request that was first sent while the name was an index has no claim |
| A barrier record in every shard, and a version in each entry | It works, but takes a position in every shard for each swap, and a change of the record format. The owner's state gives the same finality |
| Send each former split of the request, as a resend only | The request's bytes once for each former index |
| **A version in the message, a fence at the writers, and a question for the producer's last entries** | Chosen. Direct writes pay one comparison for each message |

[The manual](../docs/internals/aliases.md) has the protocol.

**Wrong first guesses.**

- *Send whatever was refused to the new index.* That splits a request between two live indexes, and lets a producer's later call, logged by a writer
  that had not heard yet, pass an earlier one. The cut has to be at the producer's last logged call.
- *Always finish a request in its first index.* If the swap deleted that index, the rest would create it again. So the rest moves on, and needs a producer of its
  own, because its new shards may hold the same sequence already.
- *Derive that producer with the same issue time.* Shards would take it for a forgotten one whenever the original is old. It is dated by the logged part.
- *A stale sender only needs its new entries refused.* A node that missed the swap would get `CONFLICT` for a request that another had logged
  in the new index. That verdict has to become `STALE` too.

**Checks.** On real processes, `_append`, keyed and unkeyed bulks and `load` ran through 30 swaps, half of which deleted the old index. All 438,616 writes were in the log
once, none followed its index's drop, and a swap took 39 ms at the median on 8 shards. `AliasFeedsTest` passed 150 seeds. It and `AliasWritesTest` fail without the writer's
refusal, and without the question for last entries. They also failed in one run that lacked both the cut at the last logged call and the change of `CONFLICT` to `STALE`.

**What it costs.** An `_append` or keyed write through an alias makes one more round trip, with no disk, and needs the shards of the alias's former
indexes. A gateway could remember the answer for each producer; that is not built. Any swap or deletion makes every Java producer resend once.

**What is left.** When a swap deletes the old index, a Java producer's writes that move on can be passed by its later writes to other names. A first write to a
name that races with the creation of an alias of that name can still be rejected, on record. The table of aliases travels as one message. [A later reading](readings/aliases.md) took these up.
