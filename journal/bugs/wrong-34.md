# wrong-34: deleting an index made the guard roll a healthy switch back

**Fixed.** **Found by** a tester of aliases and plans, a model, in four runs of four. No data was at risk.

**How it showed.** Under `--max-refused 1` and about 200 writes a second, the deletion of an index that took writes ended the switch: "3 of 163 writes were refused". Every client had its 201.

**Cause.** For each write to a name that is being cleared, the writer offered that name's drop again. A resend takes the place of the attempt before it, so the deleting node's own copy was told that it was delayed, and that counts as a refusal.

**Fix.** The writer offers the drop only if the log does not hold it yet.

**Weighed.** Counting no replaced attempt as refused. A client that resends early would then hide a slow target from the guard.

**Test.** `NameChangesTest.aDeletionUnderWritesCountsNoRefusalForAGuardToSee` counts 2 refusals without the fix.

**Cost.** None. A paused writer still trips that guard, since the writes that waited for it are refused, and the guard errs towards going back.
