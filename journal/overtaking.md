# Overtaking a write that waits

**The problem.** A new field's type is decided in the metadata, and a shard is applied in order. So in an outage one logged write with a new field stopped the gets, fresh searches and
document writes of every index in its shard ([hang-7](bugs/hang-7.md)). The outside checker met that in four outages of five.

The options were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Keep such writes out of the log | Gateways do so for document requests, once they have noticed the outage. Writers know no mappings, and the log promises to take writes |
| Choose the type without the metadata | Two shards, or a commit whose answer was lost, could choose differently |
| Let reads look past writes to other documents | Gets do that already, as far as one page of the log reaches. No write would get its outcome |
| Store waiting writes as notes, or a position for each index | It changes checkpoints, snapshots, bases and digests, and a feed with a new field fills the notes. Two earlier readings stopped here, and wrongly took it for the only way |
| **Apply out of order in memory only, and take no checkpoint meanwhile** | Chosen. No format changes, and a restart begins from a state that is in order |

## How it works

Once a proposal has had no answer for a second, a replica skips the write and all later ones to its document, and applies the rest. It remembers only from which position each document is skipped.
When the metadata answers, it reads the log again from the first skipped write. The shard's position stays at that write meanwhile, so whatever was not taught otherwise still waits: floors, exports, digests, the feed of changes and cleanup.
Gets, outcomes and `max_staleness` were taught.

A write's outcome rests on its own document, but for these:

| What documents share | Rule |
|---|---|
| The sweep of expired deletions | It happens only in order, since a skipped write may need the note |
| The record of rejections | An early rejection is kept in memory, and recorded in its turn |
| A drop | It is skipped, with all later writes to its name, if an earlier one is |
| The shard's limit of documents | Overtaking stops while any order could reach it |
| The doubts of 0.2.0's writes | Those writes are always skipped |
| A gap that appears below the frontier | The replica opens its checkpoint again |

## Costs and limits

- The memory is at most half of the partition's buffer, and in the pool. Past a third of that in ids or in rejections, further ones hold back their whole index.
- A search with `max_staleness` of an index with a skipped write gets 503. That write may yet be rejected, so no answer is known to be right.
- The replica counts as lagging, so other searches' lag header is higher than it need be. Each copy inverts for itself.
- After the outage, gets of that shard wait until its log has been read again. That was not timed for a long outage.

**Tests.** `OvertakingTest` compares outcomes, gets, searches, rejections and digests with a twin that applies in order. `MetadataOutageTest.anAppendWithANewFieldHoldsUpNoOtherIndex` failed before.
`OvertakingLimitsTest` has the drop, the full shard and the gap. On real processes, the outside checker's `outages 9122` and `new-field-in-outage`, which had both failed, each passed in one run.
