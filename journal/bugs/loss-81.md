# loss-81: a reindex of an alias that takes no writes brought back what was deleted through it

**Fixed** before `reindex` was released. **Found by** an independent tester (a model), by reading, and shown on real processes with no fault.

**How it showed.** It is [loss-71](loss-71.md), for an alias with `is_write_index: false`. In both of two runs a `_delete_by_query` through it answered 200 with 2,000 deleted, and 1,900 or more were left. With `true` it got the 409.

**Cause.** The swap of such an alias redirects no write. So it held nothing, skipped the last round of copying, and left no mark in the alias's history.

**Fix.** `reindex` refuses the alias, and a job fails if its alias becomes one. Its feed has to use another name, which no swap would move.

**Test.** `JobFaultsTest.anAliasThatTakesNoWritesIsNotSwapped` fails without the fix.
