# loss-282: a running load brought back its deleted index, or overwrote its successor

**Fixed** in 0.6.0. **Found by** a tester, which is a model.

**How it showed.** After `DELETE /NAME` during a load, the index came back with a dynamic mapping and a part of the file. After an alias took the name, the rest went to its index. Both exited 0.

**Cause.** `load` wrote by name alone, as in [loss-201](loss-201.md).

**Fix.** Each write has a scope. If the name was an index, that is its generation. If it was an alias, it is any index but one of the alias's own name, so swaps are followed. The load stops at the first such refusal, and checks its name again at the end. `Check.PLAIN` carries a scope for a write that is otherwise plain, from rules 5 on.

**Cost.** Each row logs 18 bytes and its index's name more. A load that 0.5.0 left unfinished starts over.

**Tests.** `ResumedLoadTest.aLoadNeitherBringsBackItsIndexNorReachesItsSuccessor` and `ConditionsTest.aScopeAloneLeavesAWritePlain`.

**Wrong guess.** That `Check.NONE` with a scope would do. It changes versions and remembered deletions, and keeps rejections off the record.

**What that left.** New fields were declared by name, so a successor could get them. That was [wrong-854](wrong-854.md), which is fixed.
