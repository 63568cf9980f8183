# wrong-672: idle time before a takeover aged no deletion

**Found by** a developer, a model, who looked for what the outside judge had stopped demanding.

**How it showed.** A document was deleted, its shard was healthy but idle for over 60 s, and then changed hands. An older external version still got 409, for up to 60 s more.
A shard with no writes, and a takeover every minute, never forgot. Nothing was lost, and no deleted document returned.

**Cause.** An heir skipped all time since the shard's last batch, since it cannot tell that from a wrong date (`ShardClock`). The judge copied that rule.

**Fix.** An owner measures the time since it released a shard's last batch by its monotonic clock (`IdleTime`), and commits it every 2 s until it has passed 60 s (`IdleReports`). The heir's clock starts that much later.
No date enters a report, so no wrong one can age a key, a producer or a deletion. A report names its batch by position and timestamp, so it never ages a later write. An heir that logs nothing adds to it.

| Option not taken | Why |
|---|---|
| The heir credits the time for which it has seen the date keep step with its monotonic clock | It fails if all writers restart. The last owner may also have gone by another date |
| Heartbeat records in the log | They take positions, which consumers see |
| `ElapsedTime` | It moves once a minute, and runs on while the writers are down |

**What failed.** The first version also reported while a link was on its way. A report that overtook a slow link made it void, and a takeover took 13 s in place of 4 (`TakeoverTest`). Reports now wait for links.

**Cost.** At most one commit in 2 s for each writer, while any of its shards has been idle for between 1 and 60 s, and 24 bytes of metadata a shard. Neither was measured.
The up to 3 s since the last report count as part of the outage, as does all time since then if the metadata was down or held up a link. Idle time past the first minute still ages no key across a takeover, so keys can outlive their five minutes.

**Tests.** `DeletionAgeTest`: seven of its eight cases were seen to fail without the fix. They include an outage, a report that must count only once, and a leap of every clock.

**The judge** cannot see the reports, so it bounds each age (`judge/ages.py`). Idle time until 6 s before a fault must count, and time from 6 s after the owner's kill must not. Without a takeover the age is exact.
Between the bounds a document's history forks, and answers and gets must all fit one fork. `age_cases.py` holds the judge to both bounds.
