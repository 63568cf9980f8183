# The leader decides, and the log holds the result

## The problem

Every node ran every command's rules on its own copy of the metadata, with no version and no checksum. The first change to
`Ownership` would have given one epoch two owners during an upgrade, and any change to any rule would have replayed old logs differently. We knew
this by reading. Several other changes of this release alter such rules.

Two faults had the same cure. The state travelled as one message, and at 2.7 million segments no node could load it. And
answers held up to 1,024 commands, encoded anew for each caller; that is the likely reason why members with 1 GiB ran out of memory at 4,096 shards.

## Options

None was measured against another. They were judged by reading.

| Option | Why not, or why |
|---|---|
| Commands carry what policy chose: a `Join` lists its moves | Every other rule still runs on every node, and needs a version for ever. Each author must decide what counts as policy |
| A version of the rules in each entry | Keeps every old rule for ever, and an old node still cannot apply a new entry |
| **The leader applies the command, and logs the rows that changed** | Chosen (fdda6fb). A rule may change in any release. The same rows give the checksum, and the pieces of a whole state |

The leader decides on the state after its whole log, so commits still overlap. That needs MicroRaft to append in the same step, which
`RaftScheduler.now` arranges and an invariant checks.

The price is size. A changed shard first travelled as its whole row, which [doubled the time of a large switch](readings/metadata.md). Now only its changed fields do.

## Old logs

Logs of 0.1.0 and 0.2.0 hold commands, and members stop with logs of different lengths, of which nobody knows how much is committed.
So folding each log into a snapshot would be wrong. Each entry becomes the patch that it made, at the same index and term.
We considered a frozen copy of the old rules, and kept the few that differ behind `Draft.replaysOldLog` instead. `OldLogTest` holds them to
600 random commands that each release applied and wrote with its own classes. Taking out one such rule, the repeat of a switch order, fails it.

## The checksum

A hash of the encoded rows would change when a release adds a field, in the middle of an upgrade. So it walks the records, and skips
components that are null, zero, false or empty. `Segment` gained a component in the same hour, and the pinned checksum held.

The first design took a stored patch with a wrong checksum for damage. But a leader whose memory is wrong writes such a patch to every
disk, and the check would then have destroyed the cluster. So a member checks only entries that come after its gate, and on a difference goes through the gate again.

## Seen to fail with the fix taken out

| Taken out | Test |
|---|---|
| A node's comparison; a member's; the check after a scrub | `CopiesAgreeTest`, each its own cases |
| The refusal of a higher level; the wait for all nodes | `FormatLevelTest` |
| The size of a piece | `LargeStateTest.noAnswerHoldsMoreThanAPieceOnTheWayToANodeALaggardOrAnEmptyMember` |
| The ceiling on unsent answers | `BacklogCeilingTest` |

The run of 4,096 shards on 58 machines was not repeated.
