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

### From the pinned build

Level 4 was pinned in the middle of 0.7.0, so that its last changes had to pass the gates. Both builds have that name, so `status`, `can-stop` and `--version` now show the highest format too.
The test's second load runs on the pinned build's Java client, and it ends with a [move of the bucket](following-a-move.md), which was refused before the level rose. It took 248 s on four shared cores.

The pin first named one previous release. Pinning level 5 would then have made the test roll this build to itself. So each level names its own commit, and every release raises the level, which also removed the test's made-up release.

| From outside, one run each, 16 or 15 processes on four shared cores | |
|---|---|
| The runbook's loop from the pinned build: 7 nodes forward, a switch, those back, all forward, `set format=latest`, a switch. About 1,300 writes and 50 reads a second, over HTTP | All 683,900 writes and 1,937 deletes held, and digests agreed. No request failed, apart from connections that a stopped writer refused, which went to the other. The longest took 0.4 s |
| The same, on the code that level 5 was pinned at, with about 2,800 writes a second | All 1,274,700 writes and 1,814 deletes held. The longest request took 0.5 s |
| One full stop from 0.6.0, then `set format=latest` and a move of the bucket | All 13,760 writes held |

**The simulator** starts seeds from 1,750,000,000 on at the previous level, restarts node after node on this one, and raises the level while the faults go on. Each message is encoded at its connection's level.
145 seeds passed. With a mark on one old request, three seeds of three failed and named it. Both levels run today's code there, so only the real processes can show that the old code agrees.

**A wrong belief.** A hint was left out only of compact types. CBOR kept it, which no old reader minds. But `IdleTime` relied on the documented rule, and at level 4 replicas would have swept deletions by a record that any writer may store.
No test saw that; it was found by reading each gated change. CBOR now has a writer for each earlier level.

## Certificates

A node could call its certificate old whenever it trusts a younger authority. But then any bundle of two authorities is yellow for good. So health compares the nodes with each other. A check that a node does not give up its own authority
was written and taken out again: `TlsTrial` did that already.

## A tester's trial

A tester, a model, rolled three members, two brokers and a writer on one release under load, and no write failed. On real processes it found [wrong-1332](bugs/wrong-1332.md) in `can-stop`, and [wrong-1333](bugs/wrong-1333.md) in health's word on certificates. The other rules of `can-stop` were only read.
