# Suspected in the metadata, the clocks, health and the guards

A fixer, a model, tried each suspicion, in the simulator unless it says "Real".

| Suspicion | What was tried | Result |
|---|---|---|
| Three of five clocks are wrong | Set back or ahead by 10 minutes to a year, under writes, and then right again | A leap ahead doubled a keyed write and cut the retention, and so can the correction of clocks that were behind: [loss-27](../bugs/loss-27.md), fixed in part |
| A misdated producer of 0.2.0 lands twice | A checkpoint of 0.2.0, and a resend once its date had come | It does: [loss-28](../bugs/loss-28.md), open |
| Health is yellow while a shard takes no write | Every gateway was asked under 315 random cuts and pairs of cuts, one way or both | In 1 of the 7 runs with a stuck shard: [wrong-29](../bugs/wrong-29.md), fixed |
| Health differs between nodes | The same runs | In 88. A node that cannot reach a writer is red, and now says why. The colours still differ |
| Restarted members have no leader over slow links | 20 to 700 ms each way, steady or random | From a steady 130 ms on: [hang-26](../bugs/hang-26.md), fixed |
| Slow members pass the lead round | The choice of a successor alone, with disks that are slow in turn | They did: [hang-26](../bugs/hang-26.md), fixed |
| A takeover needs an announced, empty segment's backend | Two writers and then that backend die | It does: [hang-27](../bugs/hang-27.md), open |
| A `read` token stops cleanup with a consumer | Real, with a retention of 1 s | It does, also once the token is revoked, until an operator drops the consumer. Registering is what that right is for, and the cluster never drops one. The manual now lists it as not protected |
| A read of a position that never existed holds a takeover | `TwoBrokersLostTest` | Only with two brokers declared lost, and the runbook has the way out. Unchanged: such a read looks just like the last evidence of a lost write, and ignoring that would give its position again |
| `add` brings back an old token, or signs with an old key | A folder in which the token, or the authority, had changed | It did both: [crash-11](../bugs/crash-11.md), fixed |
| A node that is cut off takes a revoked token | Real, and with the link back 0.2 s after an order | It takes its writes, as the manual says. It also committed its orders once the link was back: [crash-11](../bugs/crash-11.md), fixed |
