# hang-1612: shards leave a sound store that is cold or starved

**Open in part. Found by** a model, in [the run at full size](../where-the-time-goes.md), where shards changed their backend 1,448 times with no order.

Each verdict was true of the writes: one had waited 0.8 s, and brokers answered 25 times as quickly. The services' own timings show three causes.

| When | Writers | What the services showed |
|---|---|---|
| 1 to 6 s after the order | 11 | Their first uploads took 0.2 to 0.5 s, and those of the next seconds up to 1.6 s. The lead-in had ended at 0.8 s, whatever it had seen |
| 35 s after it | 12, in one burst | One uploader took 0.75 to 1.2 s, while other services took 0.13 s and its standbys were idle |
| 100 s after it | 24 and more | All were slow together. Two nodes of the store were full, so it was not sound |

**Fixed: the first.** A lead-in whose rounds take over 550 ms now goes on until one is quicker, for 4 s at most. Writes stay on the old backend meanwhile. A switch to a target that stays so slow takes 3 s longer.

**Fixed: the second.** Writers [leave a late service](../late-services.md) for a quick one before they would leave the store. `LateServiceTest` shows it.

**Open.** A target that has confirmed nothing after 0.8 s still gets its shards, since the guard learns of a dead one only from them. And services that all first stall for over half a second look like a dead store, which must be left before a write has waited 1 s.
The shards return after 5 s, and no write fails. Only earlier stalls earn more patience. A fix for the first would make the lead-in's silence evidence for the guard, and most tests of a dead target would have to change with it.

**Tests.** `LeadInTest.noShardMovesToATargetOnlyToLeaveItWhileItWarmsUp`. `norToOneThatIsSilentWhileItWarmsUp` is expected to fail.
