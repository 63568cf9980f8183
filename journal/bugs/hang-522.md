# hang-522: refused creations made an alias of that index get 503

**Found by** the tester of loss-1's fix, who was a model.

**How it showed.** Six copies of a program each created one index, took "already exists" as fine, and put one alias. With no fault, 15 and 17 of 300 orders got 503 `overtaken_exception`.

**Cause.** A refused creation overtakes its index's subject, so that no late deletion takes the index that it has found. Changes of aliases yielded to that subject too,
and since loss-1's fix they keep their first date for it after 0.1 s.

**Fix.** In `OrderSubjects`, a change of aliases that deletes nothing yields to the change of the index's name instead, as a mapping does. A creation that lands overtakes that, and so does any deletion.
Changes of aliases with a pattern had used the index's subject to overtake others, and now have one of their own, to which the same orders yield.
Having a refused creation overtake nothing would have let the late deletion through.

**Test.** `SlowLinkOrdersTest.aRefusedCreationOvertakesDeletionsButNoAlias`, of whose 5 cases 3 fail without the fix. The other two, and three new cases of `anOrderThatTheLinkDelaysUndoesNothing`, hold what must still be overtaken.

**The second cause.** The first had been found by reading. The simulator showed it, but after its fix the tester's case still refused 15 of 300. The creations had mostly served to bring two copies of the alias together.
The second was planned before the first landed, and held the names after it. Its command then only removed its own hold, which counted as a change, so being overtaken by its copy was a refusal.
`NameChanger` now leaves a hold that is no longer needed out of the command, and aborts it (`anAliasSucceedsIfItsCopyLandsBeforeItHoldsTheNames`, which fails without that). The case then refused 0 of 300, twice.

**Cost.** An order has one more subject for each index that it names. A hold that was not needed takes a commit of its own to end.
