# An independent check of the archive, rebuilt chains and `recover`

A tester (a model) that wrote none of them read the code, and tried the likeliest faults on real processes.

| Tried | Result |
|---|---|
| An index is deleted on brokers and loaded again on objects; all but the bucket is lost | [loss-50](bugs/loss-50.md), twice; the control passed. It also showed [wrong-55](bugs/wrong-55.md) |
| The metadata is lost just after consumers register | [loss-51](bugs/loss-51.md), twice; the control passed |
| A deletion during an outage of the bucket, answered or not, and then lost | Later writes were found |
| Every node starts on an empty disk before `recover` | It still demanded `--accept-loss`, and no position came twice |
| 7,928 additions with resends and a 5 s retention, through a switch, kills, a pause, an outage of the bucket and two recoveries, each without one broker's disk | Each was read once at its position; sums and digests agreed |
| After a recovery's gap: a keyed resend, `if_seq_no`, a rejection, an order to split, an emptied indexer, a drain and cleanup | All were right |

The gap after `declare-lost` was only read: with three brokers, the shard waits for a spare one.

## Tests that became less strict

| Test | What it no longer checks |
|---|---|
| `ChainWatch`, "cleanup waits for every consumer" | The head that a rebuild finds. It had excused anything after a recovery |
| `MemberChanges.finishOnceBack`, and hang-4's test with a quota of 0 | [An earlier check](check-of-names-eras-and-moves.md) has both, and this one agrees |
| `History`'s labels and `ChainWatch`'s ends of segments | That they stay the same across a recovery. The manual allows the change |

`SimConsumer` crosses any gap, and `ChainWatch` allows any after a recovery, but `History` excuses only those that `GapWatch` or the test has accepted.
`TwoBrokersLostTest`, `OldMetadataTest`, `HealthTest` and `EndToEndTest` are as strict as before.

`RecoverTest`'s ports of the five cases of old metadata demand more than the originals. But their archive is current, so they rebuild no unknown segment and lose no deletion or field.
The simulator's disasters check indexes' contents only where no gap arises, which hid loss-50.

## Four leads from reading, tried in the simulator

| Lead | Verdict |
|---|---|
| A backend or brokers that were added during an outage of the bucket are not surveyed | Real. Fixed for an object log ([loss-52](bugs/loss-52.md)), and for brokers ([loss-53](bugs/loss-53.md)) |
| Old copies of two brokers' disks count as present | Real, beyond the faults that are survived, and fixed since: [loss-54](bugs/loss-54.md) |
| A hole that is older than the retention passes for cleanup, although a consumer has not passed it | Not on objects, where a segment that the archive has as ended stays in the chain. Real, and fixed since, on brokers, with two old disks: [loss-55](bugs/loss-55.md) |
| A saved `node.yaml` leads `recover` to the bucket from before `move-bucket` | Nodes' disks expose it. With none left there is still a gap, but the list of losses says too little: [loss-56](bugs/loss-56.md), fixed since |

## A seed whose trial was wrong

Seed 2,000,000,046 destroyed the metadata 0.3 s after a brown-out of the bucket, with a debt still open. `recover` refused, as the manual says, and the trial took any refusal for a failure.
It now allows that one refusal, and only if the last state was in debt. It then brings the members' disks back, and still demands that nothing is lost.

## A test that took a fallback for a loss

On busy cores, the test of a recovery from the bucket alone once found a gap at positions 0-19, which it had written to a cluster created on objects. Three runs of real processes, each with 20 writes, sought the cause:

| Fault | Where the writes went |
|---|---|
| The object log is paused for 20 s while the cluster starts | Objects. The shard began on the brokers, but `up` waits for green, and so for its return |
| The store is paused for 1.5 s at the first write | Brokers, as the shard fell back for 6 s. `recover` listed "shard 0: positions 0 to 19" |
| The same, with the brokers excluded | Objects |

So the system kept its promise, and the test assumed that no put takes 0.6 s. The tests that keep only the bucket now exclude the brokers first, and require that `recover` lists no position.
All of them also wait until no debt to the archive is open, which a slow put can cause too.
