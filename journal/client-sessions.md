# Commands act at most once

## The problem

A client sends a command to one member after another, and the network may deliver any copy late. Each command was meant to carry a
condition that made this harmless. On real processes a late copy brought back a revoked token and a removed consumer, since "absent" is a condition that comes true again. And a
command that had landed conflicted with its own copy, so four callers each guessed the outcome in their own way. One guess deleted an index twice.

## Options

| Option | Why not, or why |
|---|---|
| A condition on every command, with tombstones for what was removed | Tombstones grow, and the sender still cannot learn its outcome |
| Raft's sessions, each registered by a command | A round trip more, and an idle gateway's first command after its session expired would fail for no reason |
| Sessions that expire by time | A clock would carry safety |
| **Sessions with random ids, and a horizon** | Chosen (fdda6fb). A command names the version that its sender knew. Forgetting a session raises the horizon past the version at which it last acted, and older commands are refused |

The table is not part of the state that nodes follow, so a refusal makes no version. That left a hole, found while designing: if enough
sessions only ever fail, the horizon passes the current version and nobody can issue anything. So forgetting always makes a version.

## A command that was given up

Sessions stop a second copy, but not a first one that arrives late. Each command says which earlier ones its sender still awaits, which
settles that for one client. An operator who gets no answer may back out through another node, though. So an order is refused if another client's order
has landed since it was issued, and its client issues it again only while the caller waits. A back-out that finds nothing to do, and so commits nothing, does not stop it.
A [second reading](readings/metadata.md) narrowed this to orders about the same thing, and made two such back-outs commit.

`Switch.id` is gone. An operator's repeat of the latest order is recognised from its plan, which is what the id was a hash of.

## Seen to fail with the fix taken out

Without the table, five cases of `SessionsTest` fail, and so does `RandomFaultsTest`, which now checks that each write makes one version. The horizon and
the refusal of overtaken orders each have a case of their own that fails without them.
