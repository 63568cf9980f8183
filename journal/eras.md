# Telling histories of the metadata apart

## The problem

Metadata members that return with old disks use version numbers again. Nodes told a member at its gate the version and checksum that they had seen, and that left three holes.
Three or five members heard nobody once they had a leader: a tester (a model) lost 100 writes although every broker knew better ([loss-25](bugs/loss-25.md)).
A checksum could be compared only for the last 1,024 versions. And a node that knew better took the old state all the same, and worked under it.

## Naming a history

| Option | Verdict |
|---|---|
| The Raft term | Two histories count the same terms |
| Checksums of recent versions | A busy store passes 1,024 versions in minutes |
| A random id after each gate that is passed without a leader | The first plan. But the member that is then elected may never have been at its gate: a laggard that ran throughout, or one that copied a leader which died before its first commit |
| **A random id for each leader's term** | Needs no knowledge of gates. The id rides in the leader's first patch, so there is no extra commit, and no version of the new leader lacks it |

The list costs 16 bytes for each election, so it keeps the last 1,024 eras, and accepts any version before those. Recovery uses the same rule: it starts the list anew, above every version of the lost history.

## What a late witness does

| Option | Verdict |
|---|---|
| The node alone refuses | Enough only if a takeover needs that node. One sound broker of three, or an indexer, would stop nothing |
| Members return to their gates, as a lone one did | Writers go on acknowledging without the metadata. A restart forgets the objection. And the old log now has the highest term, so it outranks the right disks |
| **The leader commits a dispute** | It is durable, and it takes every shard from its owner. A disputed disk counts as empty at the gate, so the right disks win |

Nodes refuse as well, since the dispute races with takeovers. A broker used to answer seals before it had any metadata, so it now waits for a state that it accepts.

Only the leader judges, after a linearizable read. A follower that lacks a version may only lag, and a wrong dispute would stop a sound cluster.

Nothing lifts a dispute but other disks or `recover`. Lifting it when the witness joins again was considered: a writer that restarts on a new disk would then erase the only evidence.

## Met on the way

- A member with the right disk would have copied the old history's leader over it, at its gate. It now takes no image that lacks what its own node has seen.
- A gateway's loop has a client of its own, which fetches states by itself. It needed the node's point too.
- A running node took a `sync` for confirmed whenever the answer's version was not above its own. The leader's answer now names its era.
- The members and the coordinator that had run on the old history would have refused the right one in turn. They store no writes, so they give up their history once it is disputed.

## Cost

A disk of any other node that worked under a history which was then abandoned stops the cluster that it is brought to, since it may hold acknowledged writes. A broker that restarts while the metadata is away serves no reads until that is back.
Each heartbeat and each `sync` looks up one value; the effect on speed was not measured.
