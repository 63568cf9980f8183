# hang-1614: a takeover in mid-roll pays a held seal three times

**Open. Found by** a model, in `three-failures.json`: the longest write took 10.2 s on 32 cores, and 10.8 s at a tenth of the load on five. The limit is 5 s, and 0.5.0 took 3.8 to 4.0.

**Cause.** The scenario holds seals and links for 3 s, and pauses a writer a second later. The rolls that it began in that second have not committed.
Their takeovers seal the open segment, find the roll's note, seal the roll's segment, and then wait for their link, since an announced segment cannot follow a roll.
That is the unmeasured cost of [hang-7's fix](hang-7.md#a-roll-whose-commit-is-in-doubt), which 0.6.0 has too. The simulator shows 9.4 s for 25 of 256 shards, and under 5 s for the rest.

It needs a roll in doubt, so it is rare at the usual retention: the scenario's 10 s rolls each shard every 5 s.

**Wrong guess.** That the takeover waits for the dead coordinators. The simulator needs no such fault.

| Way | Verdict |
|---|---|
| Seal the likeliest next id at once too | Not built. It saves one delay of three, so the check still fails |
| Let the announced segment follow the roll's | Not built. It saves another. But a later takeover must then find the roll from the announcement, which changes the protocol, needs a level, and belongs in the model first |
| Begin no roll while a link is late | Not built. Fewer shards would wait, but as long |

Both of the first two are needed.

**Test.** `TakeoverTest.soDoesOneThatMeetsARoll` is expected to fail.
