# wrong-140: after a date that was ahead, a restore lacks every later write

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster started once with the date two hours ahead, and then with the right one. A restore of the present instant succeeded with 30 of 60 documents, and no later instant was taken.

**Cause.** A shard's timestamps never fall, so they stayed ahead. A restore cuts each shard by them.

**Fix.** A restore is refused if the first write that it would leave out of a shard is dated over 5 s ahead. It takes any instant up to the log's latest timestamp, which the refusal names.

**Not taken.** Dating writes by running time: that leaves out the time before each takeover, so it is no date either.

**Test.** `RestoreAfterWrongDateTest` gets 200 without the fix.

## Once the date has caught up

0.5.0 listed this as a limit, but it is a wrong answer. In the simulator the date is a minute ahead, and is put right. A minute later, a restore of an instant just after the correction succeeds, and lacks every write since the date went wrong.

**Fix.** A writer that finds a shard's timestamps over 2 s ahead records the span until they will be right again, in the metadata (`DateWatch`, `WrongDates`). A restore is refused if the earliest write that it would leave out lies in such a span.
An instant that is a record's exact timestamp is taken, or no state within the span could ever be restored. A deletion is dated by the shards' timestamps too, so the index is found by them.

| Not taken | Why |
|---|---|
| Log the writer's clock with each batch | A shard that takes no write after the correction would have no mark |
| Cut by such marks in place of refusing | They are not in order, so a restore would have to read the whole span to find its cut |

**Tests.** The other three of `RestoreAfterWrongDateTest`.

**Cost.** One commit for each writer when the date is set back.

**What nothing can tell.** A date that was ahead by less than the outage that followed never shows as a step back. Writes that were dated before the correction's own date count by the cluster's date of their time.
An instant can equal a record's microsecond by chance. A span that ended under 0.5.0 is on no record.
