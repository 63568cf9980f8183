# Draining a backend, and nodes that come and go

## The problem

After a switch the old backend still holds up to a whole retention period, so it cannot be turned off. Its segments have to move
at the same positions, while readers, trims and crashes go on.

## What names the copy

| Option | Against it |
|---|---|
| The same segment id on the other backend | A backend learns what to delete from the id alone. An abandoned copy would be dead to the target and then have to come alive again for a second attempt, so a stale view could delete a living segment |
| A new id from the owner's own numbers | Ids below the chain's last are dead by rule, so the next roll would kill a copy in progress |
| An id in epoch 0, which no owner has, numbered by a counter in the chain | A segment needs two ids: its place in the chain, and the one that it is stored under |

We chose the last. Beginning a copy raises the counter, which kills any earlier attempt, and adopting it is one commit. The rule
that any committed state can tell what is dead still holds.

## What it broke

The object log deleted a pack when its first and last segments were dead, because a shard's segments used to die in order. With
drains in the simulator's mix, 1 seed in 500 lost a living segment between two dead ones. The sweeper now looks at the whole range.

A reader could also be told "gone" by the old backend for data that had merely moved. It now rereads the chain, and only a position
below the head is gone.

## Nodes

A node joins by starting, and a backend exists once a server names it, so adding needs no command in the state machine. Removing is
one: the node stops being expected, backends see it as down, and the coordinator lets it go when nothing needs it. For a broker that
reuses the path for a lost one, which is why its share has two copies for a while. Copying before letting go would avoid that, at the
price of a fourth holder in a placement.

Partitions were first derived from the replica lists, so moving a replica would have regrouped the shards and orphaned the snapshots.
They are now stored with each shard.

## Metadata members

| Option | Against it |
|---|---|
| Raft's own membership changes | The gate counts answers from a known list, and a member with an old disk would not know the current one |
| Roll a new list out, one member at a time | It passes through four members, and with an even number MicroRaft commits on half of them, which a majority of the old three need not meet |
| Restart all members together on the new list | The metadata store is away for a few seconds |

We chose the last, because it needs almost no new code: the gate already refuses answers with another list, takes the best log from
everyone, and waits if most disks are empty. Writes do not need the metadata store. Two things were added: a member ignores Raft
messages from outside its list, since a dropped leader could otherwise still commit with its help, and clients learn addresses from the
state.
