# Gateways, indexers and aimed faults in the simulator

## The problem

Random faults had never made 0.2.0 lose a write, and aimed ones did. The simulator never removed nodes together, damaged a disk, kept one clock wrong or
delivered a command late. It had no gateway and no indexers, where most of the wrong answers lay.

## Choices

These were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| What judges the HTTP API? | A replay of the finished log on plain maps. Each answer is noted, and judged afterwards | A model that is updated as answers come. A write whose outcome is unknown forks it, and the log settles every one |
| How does a request travel? | Straight to the gateway's loop, at most once | Over the simulated wires, which double messages. TCP does not, and every doubled write would be the simulator's own |
| Where are Lucene's files? | On the node's `SimDisk`, so that every storage fault applies unchanged | Folders in memory, with a second model of damage |
| How much damage? | The broker tests' `Rot`, moved to the test kit: anything on one disk, and elsewhere only where a synced, sound copy is left | One disk at a time, renewed at each green. Rot can lie unseen while all is green |

Twenty seeds, half with indexers, gave the same traces in three JVMs with different heaps and numbers of cores. On a busy machine a warm seed took 2 to 4 s with indexers and
0.2 to 1.5 s without, so one in five has them.

## What failed

| Seeds | Cause | Outcome |
|---|---|---|
| 2 of the first 100 | A Java client learned routes only from writers. If all were replaced between two of its lookups, it never wrote again | A bug. It now asks its URLs after 3 s of silence |
| 1 of 200 | A search after a refresh lacked a document. Its gateway was cut off from the metadata, and the answer said `unconfirmed` | As the manual says. The model was wrong |
| 1 of 1,000 | An append of 66 KB got 429 for ever: on each resend its logged part filled the simulated writer's 64 KB. I first suspected the producer table | Real queues hold six of the largest request. The simulated ones were made larger |
| A few in 1,000 | A takeover waited for ever for a block that only one broker had, and lost to damage | Promise 1 allows it, since the other brokers had restarted and cannot rule out an ack. See below |

Replacing the damaged disk frees such a shard, and the simulated operator does so. One seed in 1,000 still waited: a block was written to two brokers, one missed it and had
unrelated damage, and the other was wiped. Nothing acknowledged was lost, but by reading `Evidence`, no order frees that shard. That is open.

## Random faults were not enough

With all the new faults in and every seed passing, each guard was taken out in turn. Five that lose, double or misdirect data went unnoticed, so the faults were aimed (662ae4f).

| Guard | Before | What was missing | After |
|---|---|---|---|
| No cut at damage | 0 of 300 | It matters only when no copy is left, which the rule for damage never allowed. Some seeds now end by destroying one block everywhere | 9 of 200 |
| Copy before dropping a holder | 0 of 100 | The copy was done before the next step. A replacement now often keeps the newcomers from calling the old nodes | 3 of 100 |
| 500 for an unknown outcome | 0 of 40 | No fault lasted the 8 s that a write is held. A few now do, and half of the writes set a short `timeout` | 30 of 40 |
| A write in doubt is unknown | 0 of 60 | The same | 30 of 40 |
| A get confirms its alias | 0 of 40 | Readers waited for their answers, so all were stuck at a paused node before the swap. They no longer wait | 2 of 40 |

A second deletion by one request showed in none of 40 seeds while requests that got 404 counted as deletions, and in 12 of 100 without them.

Four guards are still not noticed: [another entry](removed-guards.md) has all counts. Holding links during a replacement was meant to reach
the link to departed brokers, and did not. The counts are of 662ae4f. Those for sessions, unknown outcomes, writes by old aliases, the outsized number and the clock with
indexers also have the larger producer tables and the stricter count of deletions that followed it.

At 662ae4f, seeds 0 to 2,999 all passed, with 4.5 million writes by the log's own producers and 167,000 faults and orders. None left a shard waiting.
