# loss-2543: a reload was undone by the rows of an earlier one

**Fixed** in 0.8.0. **Found by** a tester, a model, from another's reading, and shown on real processes.

**How it showed.** Monday's file was reloaded, its alias removed, and its job pushed out of the list by 33 later ones. Tuesday's file, from before that reload, was then reloaded through a second alias. It exited 0, and the alias had Monday's rows.

**Cause.** A reload's rows look like a client's writes, so a time before its swap is refused. That swap was known only from the job, or from an alias that still stood for the index.

**Fix.** `AliasHistory.filledAtMicros` looks through the past of every name, which is kept for good. It replaces both of those.

**Cost.** A reload's order decodes every name's past. A swap is forgotten once its alias has moved 100 times more.

**Test.** `ReloadOfCopiesTest.alsoOnceThatJobIsForgottenAndItsAliasHasLeft`.
