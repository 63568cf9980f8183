# hang-1612: shards leave a sound store that is cold or starved

**Fixed, with a rest. Found by** a model, in [the run at full size](../where-the-time-goes.md), where shards changed their backend 1,448 times with no order.

Each verdict was true of the writes: one had waited 0.8 s, and brokers answered 25 times as quickly. The services' own timings show three causes.

| When | Writers | What the services showed |
|---|---|---|
| 1 to 6 s after the order | 11 | Their first uploads took 0.2 to 0.5 s, and those of the next seconds up to 1.6 s. The lead-in had ended at 0.8 s, whatever it had seen |
| 35 s after it | 12, in one burst | One uploader took 0.75 to 1.2 s, while other services took 0.13 s and its standbys were idle |
| 100 s after it | 24 and more | All were slow together. Two nodes of the store were full, so it was not sound |

**Fixed: the first.** A lead-in whose rounds take over 550 ms now goes on until one is quicker, for 4 s at most. Writes stay on the old backend meanwhile. A switch to a target that stays so slow takes 3 s longer.

**Fixed: the second.** Writers [leave a late service](../late-services.md) for a quick one before they would leave the store. `LateServiceTest` shows it.

**Fixed: a silent target.** One that had confirmed nothing after 0.8 s still got its shards. It now counts as slow, so the lead-in goes on for up to 4 s. A target that dies just after its preflight is therefore rolled back 3.2 s later.

**Fixed: a stall that both backends share,** as on one machine's disk. A backend that confirmed nothing for 550 ms was left for any other that answered knocks, and knocks touch no disk.
If it still answers knocks itself, it is now left only once a trial append on the other has taken under half as long. That replaces the rule that a silent backend needs no comparison. The trial begins at 275 ms, so a dead one is left as soon as before, unless the trial is unlucky.
It costs a PUT for each writer and stall, and a stall of over 2 s still moves shards.

**Open,** as [hang-2591](hang-2591.md). A store that alone stalls for over half a second looks like a dead one, which must be left before a write has waited 1 s. The shards return after 5 s, and no write fails.

**Tests.** `LeadInTest.noShardMovesToATargetOnlyToLeaveItWhileItWarmsUp` and `norToOneThatIsSilentWhileItWarmsUp`, and `FallbackTest.aStallThatBothBackendsShareMovesNoShard`.
