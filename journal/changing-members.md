# Changing the metadata members while they run

**Problem.** A member could be replaced only by editing every list and restarting all members together. In an operator's trial that took 14 s, and a write with a new field got 500 after 8 s ([hang-1002](bugs/hang-1002.md)).

## Options

None but the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| MicroRaft's own change, one server at a time | The gate's second way asks "everyone", and an old disk has an old idea of who that is. If A and the newcomer D commit D's entry, and A then returns with an old disk, A and a lagging C are everyone, and lose it. Learners would close that, but every proof at the gate would have to cover a moving list, and groups of four, for which the library changes its quorums |
| Commit the new list, and send every member back through its gate | It inherits all safety. But the gate then needs an answer from everyone, so one crash during the change stops the store, and it waits for witnesses and for the archive as after a power loss |
| **A Raft group for each list** | Chosen |

The command that names the next list is its group's last, and the state after it is the next group's first snapshot. Within a group the list is fixed, so the gate is unchanged. Any list can follow any other, and none has an even size.

**Tickets.** A member that has merely learnt of the new list cannot skip its gate: an earlier run may have voted there, and its disk may be old. Spin finds that run in 54 steps (`WITHOUT_TICKETS`). A random number that this run gave out, and finds again in the command, proves that there was none.
So the newcomer votes from the first election, and the pause is that election. In `SeatingTest` no write with a new field waits 2 s.

**Spares.** A new member first joins as a node without a seat. That needed no new command: replacing is `add` and `remove`, and growing is `add` twice.

**Witnesses.** A write's notes are on two members and its writer. Replacing both members left only the writer's (`leaving-witness.pml`), so the leader copies all notes to those that stay before each step. The model covers the usual rule of witnesses only, and a writer that is at most one change behind.

## Wrong guesses

- The first design used the process's start time as its ticket, and compared logs to find out whether a member held the last command. Fetching the state from whoever tells of the change is one path for all.
- "A recovery needs no thought." A member with a disk from the lost timeline would have told the recovered ones of a later list. Seatings are now ordered by timeline first.
- 2 of the first 60 random seeds never turned green. In the one that was traced, a broker was cut off while every member that it knew was replaced and turned off, and the other has the same kind of cut. Nodes now ask the members that they know for the list whenever their feed fails, and the manual said to keep a removed member running until the cluster is green. That hid the fault, which was [mended later](bugs/hang-1330.md).
- Removing a running member was refused, and the refusal was simply deleted. Logs of 0.2.0 hold commands, so one then replayed to another state. `OldLogTest` caught it, and the old rule is kept for those logs.

## What is left

- If the old leader dies between its commit and the first message after it, the old group needs a majority to finish. While a dead member is being replaced, or a lone one joined, that means waiting for that leader.
- `recover` still goes by the lists in the members' files.
- Restarting on an edited list remains for clusters that were never changed by command, since earlier releases documented it.

## A tester's trial

A tester, a model, made six changes on real processes under a checked load. It killed the first member to store a change, all members, or two newcomers of five at that moment, brought back an old disk and an empty one, killed everything, and ran `recover`.
All 2,699 acknowledged documents and 182 fields were there, and no write failed before everything was killed. The handing over of witnesses' notes was only read. Other runs found [hang-1330](bugs/hang-1330.md), [hang-1331](bugs/hang-1331.md), [hang-1334](bugs/hang-1334.md) and [hang-1335](bugs/hang-1335.md).
