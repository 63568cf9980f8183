# A side loop for a member's witness

**Problem.** Every round of every writer waits for most members. Their one loop also syncs Raft's log, and answers reads and heartbeats. At full size it was 40 to 52% busy, against an aim of 30.
All followers sync at the same moment, so each commit held up every round.

| Option | Verdict |
|---|---|
| Keep the sockets on the loop, and move only the notes | Most of a note's cost is its two system calls and their framing |
| A second port | Every firewall, chart and configuration would change |
| **A connection changes loops after its handshake** | Chosen |

A node's welcome says whether it has a side loop. A caller that has heard so opens a second connection for requests that are marked `ForSideLoop`, and asks for that loop as it proves itself.
The dialer is silent until it is welcomed, so the channel moves with nothing under way, and keeps its TLS session. What comes by the first connection is passed across.
Only members have one, so a takeover or a stand-in meets no new handshake. The notes, their files and the rule for a round are unchanged, so the models were not touched.

With two writers on five shared cores, three members' main loops took 0.15 cores in place of 0.20, and the side loops 0.05. That is one run each. `SideLoopTest` shows an answer while the main loop is blocked.
**It has not run with 40 writers.** The simulator gives a node one loop, so only tests on real sockets cover the move.

## The read behind each query

It was left as it is. Gateways and members already share one read in 2 ms, so its cost grows with nodes and not with queries. A longer gap would be added to every get.
The same profile showed three scans of all shards at each change of the state or each tick: for compression, routes and the tables' budget. They took 2 to 3% of a loop each, and are now repeated only after a change.
