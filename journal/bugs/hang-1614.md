# hang-1614: a takeover in mid-roll paid a held seal three times

**Fixed,** from level 6 on. **Found by** a model, in `three-failures.json`: the longest write took 10.2 s on 32 cores. The limit is 5 s, and 0.5.0 took 3.8 to 4.0.

**Cause.** The scenario holds seals and links for 3 s, and pauses a writer a second later. The rolls that it began in that second have not committed.
Their takeovers sealed the open segment, found the roll's note, sealed the roll's segment, and then waited for their link, since an announced segment could not follow a roll.
That was the unmeasured cost of [hang-7's fix](hang-7.md#a-roll-whose-commit-is-in-doubt).

**Wrong guess.** That the takeover waits for the dead coordinators. The simulator needs no such fault.

**Fix.** It has two parts, and each saves one delay. The model had both first.

- A takeover whose seal has taken 150 ms also seals the next id, in the same place. Sealing a deposed epoch's id is always safe, and the answer counts only if a note then names that id.
- The announced segment may follow the roll's. Its first block names the roll, so a later takeover adds both to the chain. That replaces the rule which left such a segment unused. The writer describes both segments to readers meanwhile.

| Rejected | Why |
|---|---|
| A later takeover finds the roll from the old segment's last note again | Two seals may differ on unconfirmed blocks, so it may find no note |
| Keep the next id for rolls | Probes' segments have higher ids, and only a link beyond those frees them |
| Begin no roll while a link is late | Fewer shards would wait, but as long |

At first every slow takeover guessed. After a lost zone that added to the busiest heir's work, and took `SlowNodesTest` just past its 2 s. Only one whose servers still run does now.

`three-failures.json` then took 4.3 and 4.2 s on 14 cores. Two runs beside other loads, whose writes took 0.3 s before any fault, had 5.2 and 5.6 s.

**Cost.** One more seal for such a takeover, and 17 bytes in one block. A roll has another id if the shard has lent one to a probe or a lead-in since its last link, and then pays twice. So does any below level 6.

**Tests.** `TakeoverTest.soDoesOneThatMeetsARoll`, which took 9.4 s, and `writesAfterAFinishedRollOutliveAnHeirWhoseLinkNeverCommits`; `RollTest`; and two new guards in the model, whose largest search has 3.5 million states.
