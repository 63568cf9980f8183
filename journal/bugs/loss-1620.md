# loss-1620: a writer that is cut off while the others restart can choose a field's type with a later write

**Fixed** from level 6. It is what [loss-1040](loss-1040.md) left. **Found by** a developer, a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** Every metadata member and writer B restart. Writer A goes on taking writes, but neither A nor any source of clocks that kept running can be reached from them, and A's shards are not sealed yet.
B logs `{"size": "XL"}`, and A then logs `{"size": 42}`. If neither is applied meanwhile, the field becomes a number, and the earlier write is rejected, on record.

**Cause.** No node that B reaches remembers the time that orders writes, so B starts it again from the ceiling. A hears nothing of that.

**A wrong proof.** We had shown that B cannot tell this from a full stop with the date set back, and concluded that no fix exists. It shows only that B has to wait.

**Fix.** B starts the time again only once no writer can log by the old one (`OrderCensus`): every other has answered that it lacks the time, or every shard is sealed by an owner that has. An answer that has the time ends the matter.
While a writer is silent, the others run their takeovers as far as the seal, and open nothing. The commit (`OrderRestart`) fails if a shard has changed its owner since the questions.
A writer that has answered, and then hears the old time after all, first rewrites the ceiling, which fails that commit too. `testing/model/order.pml` needs each of these guards.

| Not built | Why |
|---|---|
| Start the time, and then wait | A third writer that still runs would hear the new time at once, and log by it beside A |
| Refuse the start while any shard is open | A takeover with an announced segment opens with no further commit |
| Order writes of different starts by their dates | A clock would carry safety |

**Cost.** After a full stop, the first takeovers wait for one more round of questions. If a writer stays away, all shards wait until its shards have moved and all are sealed, and each is taken over twice.
If a shard cannot be sealed either, all wait until that writer answers or is declared lost, and health says so. No single fault costs more, since some node then remembers the time.

**Not covered.** An earlier run of a writer that goes on at another address, while its successor answers for it.

**Tests.** `FieldOrderTest.alsoIfEveryNodeThatRemembersTheOrderIsCutOffFromThoseThatRestart` and `writersThatRestartWaitForOneThatMayStillLogUntil`.
