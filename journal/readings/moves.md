# Addresses and members that change, in the random simulator

Seeds from 1,000,000,000 on have two more kinds of fault, `AddressChanges` and `MemberChanges`. Lower seeds draw what they did before.

| Fix taken out | Failing seeds, of 200 | How |
|---|---|---|
| None | 0 | |
| [loss-5](../bugs/loss-5.md): a seal and a repair name their broker, and no node joins at a running one's address | 19 | In 17 a position was given again, or a read missed an acknowledged write. In 2 the writes never ended |
| [loss-6](../bugs/loss-6.md): members heed their witnesses | 5 | Two nodes had different states under one version |

The seeds were every fifth from the first, and none of those has indexers.

**A wrong start.** With a random laggard, a random writer's crash and a short absence, 80 seeds did not find loss-5. The fault now takes one shard's own writer and brokers.

**Left.** No seed has a lone member or `declare-lost`, or moves a metadata member's address. A simulated node never loses its `seen-version`.
