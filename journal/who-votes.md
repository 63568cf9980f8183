# One record of who votes

**Problem.** Six things answered "who votes?": `node.yaml`, the file `members`, the expected nodes, their rows, the figure `spare` and the `Seating`. Each count of a majority chose one, and most took spares for voters
([wrong-2006](bugs/wrong-2006.md), [wrong-2003](bugs/wrong-2003.md), [hang-2014](bugs/hang-2014.md)). The seating alone would not do: it has addresses, which need not be those that nodes announce, and a cluster has none until its first change of seats.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Put names into the seating, and give every cluster one at its start | A seating is a Raft group, so each new or upgraded cluster would hold an election, and could no longer be moved by an edited list, which the manual promises |
| Work it out from the number of members | Three voters and two spares that are down look like five voters |
| Ask each member | A dead one does not say |
| **A value of names and the number of seats, beside the seating** | Chosen |

It is written with each seating, and by the join of the first added member, so a spare never passes for a voter. The leader corrects it after a restart on another list, and after `set format`.
A cluster whose members all vote stores nothing. A seat with no name counts against whoever asks: as lost for `can-stop`, and as running for `recover`.

## Wrong guesses

- The handover of notes was to hear most voters and nobody else. Spin shows a note that is on one voter and its writer, because the writer had missed a change (`WITHOUT_OTHER_WITNESSES`). So all are asked, and only the waiting is bounded.
- It first wanted most of the next voters to sync, also those that were judged down. `GateTest` has members that vote and are judged down, and the change never ended. It now has the takeover's rule.
- Health was to turn yellow when a zone has most seats. A local cluster deals added members to zones in turn, so a documented replacement would never have turned green.

## What is left

- A local cluster still rewrites its lists (`MemberLists`), since the manual promises that and `add` copies them.
- A member that moves keeps its old seat until its own entry in its `node.yaml` is changed. Nothing tells that from a second address of the same machine.
