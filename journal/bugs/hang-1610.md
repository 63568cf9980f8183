# hang-1610: shards bounced between starved writers

**Fixed. Found by** a model, in [the run at full size](../where-the-time-goes.md#writes-wait-for-starved-writers): 362 takeovers in 69 s, and four shards that took no writes at any time.

**Cause.** Three things together:

- A writer that is short of CPU or network looks well once it is idle, so it passed its probation of 3 to 24 s.
- The balancer then gave it its whole share at once.
- The shards of any other failing writer went to the one with the fewest, which was the one that had just been emptied. Shard 134 had four owners and took no write for about 10 s.

A takeover is a chain of seven or more round trips: seal, three reads, witnesses, link and checkpoint. On a sound writer the logs show about a second or less. On a starved one each step waits in its queue, so the long outages were those of starved heirs.

**Fix.** `SlowStart`. After one fault a writer gets its share back as before. After a relapse it gets an eighth of it at a time, 5 s apart, and three times as slowly after each further one, up to 60 s. Heirs at their limit come last.
A verdict of "down" deals shards by their count inside the state machine, so the leader names better heirs in a command just before it. No rule for leaving a writer has changed, and no format.

| Nine writers, of which three stall while they hold over two of their six shards; three seeds | Before | After |
|---|---|---|
| Takeovers in the first minute | 186, 196, 158 | 79, 83, 81 |
| In the next two | 184, 151, 190 | 18, 21, 18 |
| Seconds for which some shard's write had waited over 100 ms, summed over shards, in those two | 27, 18, 23 | 1.2, 2.1, 1.2 |

| Not built | Why |
|---|---|
| A probation of minutes | An idle writer proves nothing in any time, and health would stay yellow. A writer at its limit is green |
| Steps after the first fault too | Most first faults are pauses and cuts. It would save one round of a starved writer's shards |
| More patience before shards leave | A dead writer would be left later |

**What it does not mend.** The limit counts shards, so a writer's one shard may be a hot one. A new metadata leader knows only the faults that were verdicts of "down".
The others carry at most twice their share, so where most writers are starved, shards still move among them.

**Test.** `StarvedWritersTest`.

**On machines.** The second run at full size had the fix, and other hosts. The leader moved 33 shards off running writers in the whole run; verdicts of "down" are not counted in that. It also showed [hang-1613](hang-1613.md).
