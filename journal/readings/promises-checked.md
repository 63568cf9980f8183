# Clients' requests, checked against the promises

A tester, a model that wrote none of the code, recorded what clients sent and got back at `e5851bf5`, and replayed the log through a model of its own. It had four cores of a busy machine.

| Run | Size |
|---|---|
| Random kills, pauses, cuts, switches, drains, swaps and deletions, with old and damaged disks | Three runs of about 19 processes: 77,000 records and 124 faults. A fourth, which added and removed nodes, ended on an error in the harness |
| The outside checker's `power` | Six power losses, and 19,538 acks. Two checks of time failed, with answers after 2.4 s |
| Full brokers or stores, with kills | Eight rounds |
| Single checks on one cluster | 63. One expected the wrong status |

"Held" means that no run showed a breach. Entries marked † are from two other testers of the same commit, mostly from one run each.

| Promises | Verdict |
|---|---|
| An acknowledged write is saved, and every consumer sees it once, at one position, in one order, from one backend | Held |
| A switch converges, loses nothing, and fences an old writer. Cleanup waits for consumers | Held, with a consumer up to 20 s behind |
| A seal at peak, and the full size | Not checked |
| Power loss beside one bad disk; damage; refilling an empty disk; old or wrong buckets; late orders | Held. A write with no sound copy was tried only on objects |
| A fault costs only time. Writes go on without the metadata | **Broken** on a small store: [hang-29](../bugs/hang-29.md) |
| Resends, refusals and the order of real time | Held, but for the 410 to an expired producer, which was not checked |
| One wrong clock changes nothing | **Broken**†: [loss-14](../bugs/loss-14.md) |
| Waits, fallback and takeovers | Held, once each. A lost zone, and a client's detour, were not checked |
| Plans, the guard and rollback | Held, mostly once each |
| Cleanup frees a full backend | **Broken:** [hang-4](../bugs/hang-4.md) |
| Documents: outcomes, keys, conditions, rejections and deletion | Held |
| A get reflects every acknowledged write | Held for documents. **Broken**† for a new index: [wrong-31](../bugs/wrong-31.md) |
| Searches are whole, fresh and exact | Held. Their overload was not checked |
| Answers are OpenSearch's | 11 of 2,400 differed†: `filter_path` with `**`, and a fraction as the edge of a range of whole numbers. In those that we read again, OpenSearch was the one that erred, and the manual now lists both |
| Aliases | Held in 54 swaps. A swap's 503 was not checked |
| HTTP, and seven of the limits | Held. The 429s and the limit on producers were not checked |
| The Java client | Held for order and exactly once. **Broken**† for its patience: [hang-21](../bugs/hang-21.md) |
| `load` | **Broken**†: [wrong-11](../bugs/wrong-11.md) |
| Adding and removing nodes, and changes of layout | Held. Changes of metadata members were not checked |
| Drains, and going on from old metadata | **Broken**†: [hang-18](../bugs/hang-18.md), [hang-34](../bugs/hang-34.md) |
| Upgrades of a loaded cluster from 0.2.0 and 0.3.0; the first run and the runbook from the release archive | Held†. The load beside the runbook ended too early to be judged |
| Health | **Broken:** [wrong-30](../bugs/wrong-30.md). It was never green with a node down |
| Tokens and secrets | Held. TLS was checked† only for bad certificates |
| The console | **Broken**†: [wrong-16](../bugs/wrong-16.md) |
