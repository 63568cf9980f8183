# The consensus library: MicroRaft behind a gate

## The problem

The metadata store records where every segment ends, so one forgotten commit loses or doubles writes. It must survive a
member that returns with an old or empty disk, and Raft does not promise that. An earlier trial of Apache Ratis 3.3.0
showed it: with 50 writes on A and B, 20 on C, A down and B rolled back, it elected a leader that lacked 30. Two empty
members elected a leader with nothing.

So any library needs a gate in front of it. The question was which one lets us build that gate, and test it in the simulator.

## Options

| | Ratis 3.3.0 (the earlier trial, over gRPC) | MicroRaft 0.9 (`a81a443`, three runs) |
|---|---|---|
| Commit, p50 / p99 | 2.3 / 8 ms | 0.63 / 1.1, 1.1 / 22 and 1.6 / 17 ms |
| Linearizable read, p50 / p99 | 0.5 / 1.8 ms | 0.24 / 0.33, 0.24 / 0.43 and 0.06 / 0.12 ms |
| After the leader is closed | A new leader in 0.2 to 0.5 s | The next commit in 0.62 to 0.69 s, at worst 0.73 s |
| After the leader is paused | Not measured | The next commit in 0.62 to 0.72 s, at worst 0.77 s |
| An old or empty member | Does not catch up until the leader changes. Rejoining under a new id works, on a new port | Starts from whatever state we hand it |
| Threads, clock, transport, store | Its own | All ours |

Both had three members in one JVM on one 32-core machine, but not side by side, and MicroRaft's runs shared it with builds
(load averages of 20 to 75). The figures show that both are fast enough; they give no ratio. Failover is slower here by
choice: followers wait 600 ms, so that a busy machine does not hold elections.

MicroRaft's runs had one client on loopback sockets, and one disk with an fdatasync of about 0.2 ms. Each made one call at a time: 5,000
commits and syncs after as many to warm up, and 10 failovers of each kind.

```sh
mvn -q -pl roles/metadata -am test-compile org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath -Dmdep.outputFile=target/classpath
cd roles/metadata/target
java -Dorg.slf4j.simpleLogger.log.io.microraft=error -cp "classes:test-classes:$(cat classpath)" \
    dev.shardlog.metadata.Timings "$(mktemp -d)"
```

SOFAJRaft was not tried. Writing Raft ourselves would have left us with the least-tested code in the most critical place.

## Why MicroRaft

It takes its executor, clock, randomness, transport and store from outside, and starts from a `RestoredRaftState`. The gate
is therefore ordinary code that runs before the library exists, and the shipped library runs in the simulator. One seed
replays exactly: the hash maps that it iterates are keyed by our endpoint, a record of host and port. 30,000 seeds passed
at `94a9213`, and 5,000 at `a81a443`.

## What it cost

| In the library | What we do |
|---|---|
| Heartbeat timeouts are whole seconds, and a resend takes one | Its clock and scheduler run ten times as fast, with more jitter |
| Its tasks log an unexpected exception and go on | We call a task's body through a method handle, and stop the node. An upgrade that renames it fails at start |
| It steps back one entry for each round trip, and never lowers a follower's match index | The gate hands over the whole log, so neither matters after a restart. After an election the first [did](bugs/hang-1450.md) |
| It resends a snapshot on the same short timer as an append | The transport allows one in flight to each member |
| From its source, a snapshot on demand can move the head of its log backward | We use only its snapshots by count, make them free, and rewrite the file on our own schedule |
| Granting a vote does not hold off the voter's own candidacy | The transport drops its pre-votes for 300 ms |

## Wrong guesses

- **That a faster clock is harmless.** It also shortened the election timeout, to 300 ms. With fsyncs of 450 ms no leader
  was elected in a minute, and no simulation could show it, because a blocking call takes no virtual time. The timeout
  now grows with the last fsync.
- **That random faults would cover the gate.** With the barrier removed, or with the vote in the adopted term left free,
  300 seeds still passed. Only the scripted tests catch those two.
- **That a live leader is the usual way through the gate.** With three members a barrier needs both others, so it admits
  nobody whom asking everyone would not. It helps only with five. Run five if a restart must not wait for a dead member.
