# wrong-140: after a date that was ahead, a restore lacks every later write

**Fixed** in 0.5.0, before `restore` was released, as far as the log shows it. **Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster started once with the date two hours ahead, and then with the right one. A restore of the present instant succeeded with 30 of 60 documents, and no later instant was taken.

**Cause.** A shard's timestamps never fall, so they stayed ahead. A restore cuts each shard by them.

**Fix.** A restore is refused if the first write that it would leave out of a shard is dated over 5 s ahead. It takes any instant up to the log's latest timestamp, which the refusal names.

**Limits.** Once the date has caught up, nothing tells those writes from ones made at their timestamps, and the manual says so. Until then an instant from before the wrong date is refused too, if some shard took no write in between.
An index that was deleted meanwhile is not found at a date that is ahead.

**Not taken.** Dating writes by running time: that leaves out the time before each takeover, so it is no date either.

**Test.** `RestoreAfterWrongDateTest` gets 200 without the fix.
