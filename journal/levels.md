# Two releases in one cluster

**Problem.** Four releases in a row needed a full stop. In an operator's trial that was 17 to 20 s down and 845 failed requests. The metadata had a format level, but it gated only commands. A compact message's fingerprint
covers every type within, 103 of them in a search, so one new query option broke every search between two releases, with a final `INVALID`. And no test noticed such a change.

A trial had rolled 14 processes from 0.6.0 to a build that differed only in its numbers, with no failed query. Keeping that up beside the redesigns of 0.7.0 was put at 2,000 lines of old paths, so the step to 0.7.0 stays a full stop.

## Which level does a message go at?

Only the last was built.

| Option | Against it |
|---|---|
| The cluster's, as its sender knows it | Nodes learn of a rise at different times. One that has not may be asked for something new, and can then neither pass it on nor get its answer. Clients follow no metadata |
| The lowest that can carry the value | Every message of a new release would be searched for new parts, for that release's whole life |
| **The highest that both ends of the connection know** | Chosen. Requests that wait for a handshake must be encoded again |

Two upgraded nodes talk at their new level from the start, so finalising changes no form, and has no race. A detour has no handshake with its target, so it goes at the cluster's level.

**Cost.** A message at its type's newest level pays one comparison, in place of a test of an `Optional`. Its bytes are what they were. That was not timed. Only toward an earlier release, and only for a type with a new part, is the value searched by reflection.

**Dropping or refusing.** CBOR would silently drop a new field at an old receiver, and a dropped filter is a wrong answer. So a used part is refused. But an old Java client outlives finalising, and would then be refused every answer that has a new figure. `hint` is for those.

## The schema

A list of types kept by hand would miss the one that matters. The test finds requests by their interface, and stored records by the class that the compiled code names just before each call of a decoder: 114 requests and 44 records at first.
It fails if any class but a network decodes a type that it was handed. Names of classes are replaced by numbers before comparing, since they are in no format.

Handwritten layouts are drawn in some 60 classes. Thirteen samples pin the bytes of the log, the bucket, and the files of brokers, stores and members. The others are held only by their drawings, and by the roll on real processes.

## can-stop

Green health was the rule before. It says yes for an only indexer, and it stays green for up to 2.5 s after a node has died, which is why `wait` takes 3 s. `can-stop` asks each listed run directly instead, so it needs no pause.
A first version of its test trusted the simulator's own green just after a restart, and `can-stop` rightly disagreed.

## The roll

`RollingUpgradeTest` makes 26 restarts in a cluster of 16 processes. On two cores it passed twice: in 512 s from this build to itself under a higher level, and in 699 s, beside a compiler, from a trial pin to a build with
new parts in `Append` and in the heartbeat. Without their marks, `FormatsTest` named both. The aim was two minutes. The idle cluster alone nearly fills two cores, so the test stretches its timeouts threefold. Two earlier runs without that were stopped for their slowness.

## Certificates

A node could call its certificate old whenever it trusts a younger authority. But then any bundle of two authorities is yellow for good. So health compares the nodes with each other. A check that a node does not give up its own authority
was written and taken out again: `TlsTrial` did that already.

## A tester's trial

A tester, a model, rolled three members, two brokers and a writer on one release under load, and no write failed. On real processes it found [wrong-1332](bugs/wrong-1332.md) in `can-stop`, and [wrong-1333](bugs/wrong-1333.md) in health's word on certificates. The other rules of `can-stop` were only read.
