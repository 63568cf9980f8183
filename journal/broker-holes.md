# Brokers hold any set of blocks, and keep no state but blocks

Messages can be lost, doubled and reordered, disks come back old, and bits flip in the middle of a segment.

| Option | For | Against |
|---|---|---|
| A broker holds a prefix of each segment, and refuses gaps | One number says what it has | Damage makes holes anyway. A lost message stalls all that follow, and needs a way to rewind |
| **A broker holds any blocks; the writer counts its answers in order** | Append, repair, refill and mending are one write. Files need no order, so recovery has no replay | A seal answers with ranges |

| Option | For | Against |
|---|---|---|
| Seals on disk | Survive a restart | A sync for each seal, behind the appends. An old or empty disk forgets them all the same |
| **Seals in memory, and appends name an incarnation** | A seal needs no disk, and every kind of restart is one case | Each restart ends the broker's open segments. A takeover that meets a restarted broker may have to wait for all three |

A broker that has refilled does not record so in the metadata. The record would be wrong after its next restart, so it
checks itself against the chains instead, and says what it lacks in its heartbeat.

These were decided on paper. 4,000 seeds of `BrokerChaosTest` passed at `c37364e`. Removing each guard in turn showed what
notices, with 10 seeds. `trap-N` is a tag of [scripted tests](../docs/internals/testing.md#from-promise-to-test).

| Guard removed | Caught by |
|---|---|
| The seal check | Conformance, `trap-1`, `trap-6`, seeds |
| The incarnation check | Conformance, `trap-6` |
| The journal's sync | `trap-5`, the failed-sync and torn-tail tests, seeds |
| A seal's wait for accepted appends | `trap-2`, seeds |
| Doubting a restarted broker | `trap-7`, the lost-broker test |
| Tail repair | `trap-5`, `trap-7`, `trap-11` |
| The sync before scanning an unclosed file | Nothing, at first. It matters only on a full disk, and now has a test |
