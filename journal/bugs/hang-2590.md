# hang-2590: a slow link was dropped again and again

**Fixed. Found by** a model, when other changes reshuffled the draws of `TakeoverTest`: with links held for 3 s, a takeover took 13.6 s.

**Cause.** A writer gave up a link's commit after 2 s and made a new one. Each command says which of its sender's are still awaited, and the leader drops the others.
So any quick command of that writer which came in between voided the held link, and its repeat fared alike.

**Fix.** A link's first commit stays awaited for 16 s, as an announcement does. It is still repeated every 2 s.

| Not built | Why |
|---|---|
| One patient commit and no repeats | Its resends grow apart, so links would come later after an outage |

**Cost.** While the metadata is away, a link is sent about twice as often for 16 s.

**Test.** `TakeoverTest.aHeldLinkCommitsThoughItsWritersOtherCommandsOvertakeIt`.
