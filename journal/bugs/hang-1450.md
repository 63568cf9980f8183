# hang-1450: after an election under load, the metadata never committed again

**Fixed** in 0.7.0. **Found by** [the run at full size](../where-the-time-goes.md#after-250-s), when 19 nodes rejoined and a zone was then cut off.

**How it showed.** The five members went through 60 terms in five minutes, and each leader's thread was 95% busy. From 79 to 214 of the 256 shards took no writes, and freezing the clients or destroying every indexer changed nothing.

**Cause.** It is inferred from the members' logs and profiles, and each of the first three steps was then repeated in the simulator.

1. MicroRaft steps back one entry for each round trip to find where a follower's log leaves the leader's. Until a majority is found, nothing commits. [We knew that](../consensus-library.md#what-it-cost), and had thought only of restarts.
2. An append had at most 30 entries, so that 30 of the largest patches would fit in a message. A slow member fell behind by hundreds.
3. Meanwhile 167 nodes repeated their commands, and each copy took an entry. A leader's log soon had its 4,096 uncommitted, which the next leader had to step back through.
4. A leader with a full log still decided each command before Raft refused it. That took two thirds of its thread, mostly to compare tables key by key, and its followers heard nothing and elected another.

Three members need only the first step: if one is 900 entries behind when the leader dies, nothing commits for 900 round trips.

**Fix.**

| Change | Gain by itself |
|---|---|
| A follower's refusal says where its log ends and what it has committed (`Backtracking`) | One or two round trips, where it was one for each entry |
| An append has up to 512 entries or 8 MiB | 900 commands commit within ten round trips, where they needed 30 |
| Copies of a waiting command share its answer (`CommandQueue`) | Ten copies take one entry, and not ten |
| The leader decides 32 commands in a turn, and none while its log is full | Not measured |
| Tables are compared in one pass, and a takeover's outlook lists a backend's services once | Not timed. They were 42% and 7% of the worst profile |

**A wrong guess.** Larger appends looked harmless, but a relay kept only 256 patches. After a burst of 300 its nodes all turned to the members, which `FeedTreeTest` caught. A relay now keeps as many as a member.

**Not chosen.** The leader could double its step with no word from the follower. That can pass the follower's snapshot, where the library no longer finds a match.

**Test.** All five cases of `LongLogsTest` fail without the fix. The simulator has no cost of computing, so it does not show the fourth step. **The fix has not run at full size.**
