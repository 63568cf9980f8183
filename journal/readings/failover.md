# Reading takeovers, handovers and the metadata's failover

Read line by line at `5ddfd840`: `Chain`, `Takeover`, `ShardLog`, `LogState`, `Takeovers`, `Handover`, `Fitness`, `Dials`, `Fallback`, `Detours`, `DetourServer`,
`Heartbeats`, `FailureDetector`, `Forwarder`, `SharedRead`, `Consensus`, `RaftScheduler`, `MemberSeeker`, `Membership`, `Handshake` and `Peer`, and the model `shard.pml`.

## Found and mended

Each test failed before its mend.

| Fault | Mend | Test |
|---|---|---|
| A log that opened ahead of its link was offered the parked entries one task later. In between it told an inquiry that a producer had no entry, and then logged one. After a swap of an alias, that answer lets the write be sent to another shard too | A shard with parked entries is not writable | `aShardThatOpensAheadOfItsLinkNeverDeniesAnEntryThatItThenLogs`. It forces the false answer, not the second copy |
| Brokers followed only linked segments. One with an emptied disk forgot that at once, though an announced segment named it. With two such disks, the shard went on from before an acknowledged write, where it should wait | `Chain.compareWith` names announced segments | `twoEmptiedDisksUnderAnAnnouncedSegmentGiveNoPositionTwice` |
| Declaring an announced segment's brokers lost named no loss | `Losses` covers it | `anAnnouncedSegmentMayHoldWritesToo` |
| A writer whose knocks passed and whose appends did not kept its shards. It fell back, so an heir had to be writing to both backends, and none was | One of them is enough | `aWriterWhoseKnocksPassAndWhoseAppendsDoNotLosesItsShards` |
| A producer with a detour was refused for stale aliases, and asked for new ones over its dead link. A gateway's inquiries did the same | Both take the detour | Two cases in `AliasWritesTest` |

The model has neither aliases nor brokers' disks under an announcement, which is why it found none of these. Its announcement, adoption and link match the code. A link with nothing
adopted has its old conditions, so old logs replay as before.

## Suspected wrongly

A shared read would be stale if MicroRaft added a query to a round that is under way, and a transfer of leadership would be unsafe if it counted an answer of an earlier term.
The bytecode of 0.9 keeps a waiting batch, and checks the term. A detour needs the same right as an append, and is checked for what only nodes may send.

## Changed tests

| Test | Verdict |
|---|---|
| `BrokenShardTest`, with one writer | Right: with more, the shards now move, which `StallTest` checks |
| `MembershipTest` | Stricter on time. A paused writer is now shown to stay up for 290 ms, not 550, as the new timings intend. Its check that a silent writer's shards move paused one that had none, and now pauses an owner |
| `CopiesAgreeTest`, `PlacementTest`, `ShardLogTest` | As strict; they follow new signatures and the figure `fit` |
| `AppendTest`, `AppendDeadlineTest` | The first now sees a node that has just started, and the second keeps the bound for a warm one |
| `OldLogTest`'s checksum | Allowed, since no release has stored one |
| `NetworkFaults` | It only adds a fault |

A new case of `StallTest` fails without the patience for a writer's first contact, and one of `MembershipTest` covers a writer whose certificate ends.

## A second reading: every user of a chain's segments

The gap left in the watermark's guard was wider than announcements, which `Registry.follow` shows by now. **A segment is stored before any chain names it**, so no view
of the chains, however fresh, shows that a server holds nothing that matters. Two places assumed that. Each test failed before its mend.

| Fault | Mend | Test |
|---|---|---|
| **A lost write.** An heir that saw no open segment raised the watermark past an object that it could not read. Its segment was linked later, and a sealer whose listing lacked the key gave a tail of 0 for 1 | The guard asks no chain | `LateListingTest` |
| **A lost write.** Two brokers came back empty while a bridge's link was held, and forgot that, since no chain named their old runs. The link then committed, and dropped the old segment's copy of a bridged write | A link, an announcement or a drain's copy that names a broker's earlier run is refused, like one that names a departed broker | `twoDisksThatAreEmptiedBeforeALinkCommitsLoseNoBridgedWrite` |
| A leaving object log service was let go with an announced segment on it | `Departures` counts it | `DeparturesTest` |
| Health did not name a dead backend that only an announced segment needed, and `drain` could say that such a backend held nothing | Both count it | `HealthTest`; only its first half was seen to fail |

The brokers' test first passed without its mend: the link that it held was a roll's.

Both mends have a price. An object that stays unreadable keeps a dead incarnation's later objects from cleanup, until it is mended or deleted. Naming it in the watermark would avoid that, but needs
a new format. And a broker's restart that overtakes a link now costs that shard a takeover, where it cost a cut; that was not timed.

Read with no finding: the brokers' `Reconciler`, `Relocator` and `AppendGuard`; `PackSweeper`, `Cleaner`, `Trimmer`, `Drainer`, `LetGo`, `Dismiss`, fences and `Losses`; the detours for aliases and
inquiries, `Handover.heirsOf`, parked entries, `Spellings`, and `Fallback`'s longer wait for a slow store. The check for a wrong bucket leaves announced segments out, since nothing says that they were ever stored.

## Left

- A takeover needs the announced segment's backend too, even if that segment is empty. So a second lost owner, together with a fault of that backend, stalls a shard that the open segment alone would not.
- While the seal of an announced segment fails and that of the open one is slow, each retry starts another series of seals, for up to 16 s.
- Appends that are lost while knocks pass cost 3 to 4 s, not 1.
- Nothing tests how long names are cached, or a client that meets an ended certificate. A node refuses to load one, so that test would race the clock.
- The shards that a healthy writer lost at a load near 190 were not looked into.
