# wrong-2547: `promote` said that the old cluster would stop, also if that had left the mirror

**Fixed** in 0.8.0, in the words only. **Found by** a tester, a model, by reading. It was not run.

**Cause.** The old cluster learns of a promotion from the mirror's bucket, and `mirror --off` or `--to` ends its looks there. The bucket does not show that, and cannot, since those orders must work while it is dead.

**Fix.** `promote` says so, and that such a cluster has to be stopped by hand.

**Cost.** None. **Test.** None.
