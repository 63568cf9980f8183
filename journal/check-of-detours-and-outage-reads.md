# A check of detours, and of reads without the metadata

An independent tester (a model) read the new code, and tried it on real processes. All three bugs were found by reading.

| Bug | What the tests had left out |
|---|---|
| [loss-60](bugs/loss-60.md) | The trials of links drop what TCP delivers late |
| [wrong-70](bugs/wrong-70.md) | The model adds a node, and moves none |
| [hang-60](bugs/hang-60.md) | The test gave an operator's command past the HTTP API |

## What held

| Tried | Result |
|---|---|
| Gets, searches, swaps, deletions and keyless writes, for two minutes at a time. Gateways were cut from the metadata and from each other, or were deposed, paused or restarted just before an outage of the metadata | No stale name, missed refresh or doubled write. Later runs also held `max_staleness` and `Shardlog-Lag-Millis` against the times of acks |
| 488 random facets over three partitions and up to three indexes, against counts made outside | 482 were exact. Of the other six, the five that were looked at stated an error bound, and had `min_doc_count: 0` within another `terms`. [wrong-1007](bugs/wrong-1007.md) would explain the sixth |
| Scrolls across 13 changes of mappings, settings and types (wrong-65, wrong-66) | Each gave every hit once, or the documented 404 |
| The fixes of loss-53 to loss-56 and crash-20 and 21 | Only read. An indexer whose files end before loss-55's gap is rebuilt, and does not cross it |

The fixes of loss-40, loss-50 to loss-52 and hang-50 were not tried.

## A drop that was logged twice

A seed of the disasters once failed with `a request deletes an index at most once`. The metadata had been lost after a shard had logged a deletion's drop, and before the archive had the deletion.
After `recover`, the deletion was made again under a new producer, so the shard logged the same generation's drop again. That changes nothing, as the manual says, so the audit was wrong.
It now counts distinct drops after a recovery, and records otherwise. Its model ignores a repeated drop, so the indexes must still hold what was written between the two.

## One run of `partitions` failed

Its 40,717 appends and 5,286 gets were right. Two answers were late, at 2.23 s where 2.2 is allowed and at 1.40 s for 0.7, while the cores were over 95% busy. It was not run again on quiet ones.
The judge also took a repeat of an unfinished plan for a stored order, since a later order had come between. The cluster's history shows that it was not stored. An order now counts as stored only if its version is past its condition.

## Changed tests

| Test | Verdict |
|---|---|
| `RecoverTest`'s split | Every case is there, and two assert more. Waiting for debts and excluding the brokers are conditions of the promise |
| `aShardThatCannotFindItsWritesWaits…` | Right: `--accept-loss` now leaves a gap at once, so only a plain `recover` can show the wait |
| `RecipesTest.replacementsThatMultiply…` | It keeps its bound on a longer text, and adds the new limit |
| `Disasters.recoverOrBringBack`, `Twins` | Each excuses one documented refusal, and then demands the whole result |
| `WriterMemoryTest`, `FeedPacingTest`, `ActionsTest` | The first excuses one full queue, and still demands equal acks. The others are as strict or stricter |
| The removed test of wrong-15 | It expected an answer that is no longer meant. The new one is still tested only on a fake |
| The removed test of a lone member's late witness | Its check still applied, and is back in `OldMetadataTest` |
| `MemberChanges.finishOnceBack` | It does what the manual says. A change that overtakes going back still has no test |

## Leads

- `Network` allows a doubled message, but the router's "never logged" holds only because TCP doubles none.
- A deletion that `recover` lacks is made again when an indexer meets its drop. A shard that had no drop may take writes until then, which would be deleted.
- Namesakes that keep their addresses, as with host names that move, are not announced. Old runs that are cut off together could still confirm each other.
