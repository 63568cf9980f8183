# Reading takeovers, handovers and the metadata's failover

Read line by line at `5ddfd840`: `Chain`, `Takeover`, `ShardLog`, `LogState`, `Takeovers`, `Handover`, `Fitness`, `NodeProbes`, `Fallback`, `Detours`, `DetourServer`,
`Heartbeats`, `FailureDetector`, `Forwarder`, `SharedRead`, `Consensus`, `RaftScheduler`, `MemberSeeker`, `Membership`, `Handshake` and `Peer`, and the model `shard.pml`.

## Found and mended

Each test failed before its mend.

| Fault | Mend | Test |
|---|---|---|
| A log that opened ahead of its link was offered the parked entries one task later. In between it told an inquiry that a producer had no entry, and then logged one. After a swap of an alias, that answer lets the write be sent to another shard too | A shard with parked entries is not writable | `aShardThatOpensAheadOfItsLinkNeverDeniesAnEntryThatItThenLogs`. It forces the false answer, not the second copy |
| Brokers followed only linked segments. One with an emptied disk forgot that at once, though an announced segment named it. With two such disks, the shard went on from before an acknowledged write, where it should wait | `Chain.compareWith` names announced segments | `twoEmptiedDisksUnderAnAnnouncedSegmentGiveNoPositionTwice` |
| Declaring an announced segment's brokers lost named no loss | `Losses` covers it | `losingAnAnnouncedSegmentsBrokersCountsAsALossOfWrites` |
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

## A second reading: refused links, lone reads and late appends

Read: 837a69f5, 8a2b9d29, a05b2b2a, 90626902, caea55a5 and 635d519b. No lost write or stale read was found, and no code was changed.

**One stall, reproduced and not mended.** A refused link makes its writer take the shard over, and a takeover must seal the old segment. If that link was a fallback from a dead
backend, the shard waits until the backend returns. In the simulator: pause both object logs, hold the link to the brokers, restart one broker with its disk, and let the link go.
The shard was still closed 60 s later, and opened with nothing acknowledged lost once the object logs resumed. Without the restart it fell back. The broker has to join between the writer's
choice of a placement and the link's commit. Letting the link pass if only one holder has restarted looks unsafe, since that disk may have been emptied of one of a write's two copies.
A mend needs a new transition, in which a writer that has released nothing over the bridge replaces a link that can no longer commit.

| Change | Verdict, from reading |
|---|---|
| Refusing what was written to a former broker | It does not loop: the state that shows the new epoch shows the new run too, and placements are chosen again. A link that has committed, or is of an old epoch, changes nothing. Old logs skip the check |
| The same, for an announced segment | `isStillGood` accepts a placement with one restarted holder, whose link is then refused. That costs a second takeover, which adopts the segment if it has writes |
| The same, for a drain | A copy starts again if one of its brokers restarts, so it does not end while one restarts more often than a copy takes |
| The watermark near unread objects | It only holds the watermark back in more cases |
| `Trigger.hurryIfLone` | A round still serves only the calls made before it began. Only the gap changes |
| `Timings.lateAppend` | It delays only the verdict "slow", not "has stopped answering" |
| `NodeProbes.answers` | It keeps a writer from being an heir for one `linkSilence`, and takes no shard from it |
| The check of a writer cut off from all its clients | The old one could not be met without moving every shard. Each shard must still acknowledge within the same limit, and every try is still judged. It does not show that other gateways reach that writer's shards. Of concurrent acknowledgements, the one sent first dates the write, where the one answered first would be stricter |
