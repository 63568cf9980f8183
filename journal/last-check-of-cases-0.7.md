# The testers' cases on 0.7.0

**The question.** Do the earlier testers' scripts, which run real processes, pass after the changes to writing, applying and searching?

**The answer.** None showed a lost write or a wrong answer of the database. They found [a false claim of the demo](bugs/wrong-1650.md) and [a slow start of the metadata](bugs/hang-1651.md), both fixed.

A model ran each of 293 cases once. Three to six clusters shared eight cores, which were mostly saturated. All but 61 cases were pinned to four cores, where nodes use the serial collector and no optimising compiler, so **the cases about heaps did not run on G1.**

| Suite | At | Passed at the first run | Run again at 102607390 |
|---|---|---|---|
| Bugs that were open in 0.6.0 | 600e65ad7 | 22 of 24 | 22 of 22 |
| Bugs that had been fixed, up to the second crash case | 600e65ad7 | 172 of 179 | 58 of 58, all losses |
| The other crash cases | be6eeaded | 37 of 38 | None |
| Faults | 600e65ad7 | 35 of 36 | 35 of 35 |
| Bad disks | 600e65ad7 | 14 of 16 | 14 of 14 |
| Acceptance | 600e65ad7 | 4 of 4 | 4 of 4 |
| Outside tools | 600e65ad7 | 12 of 12 | 12 of 12 |
| `demo` with a shop's catalog | 600e65ad7 | Promises kept, but no shard moved | Passed, alone on its cores |

Not run at 102607390: the fixed wrong answers, hangs and crashes; `log_leaves_brokers_for_an_unfit_bucket`, which was stopped before its end; and `hogs_roll_back_a_switch_that_refused_no_client`, `new_field_while_members_change`, `metadata_unreadable`, `object_not_pieced_together` and `second_copy_unread`.
No case ran on a later commit, and none of the races ran three times.

## The 13 that did not pass

| Case | First run | Cause | Later |
|---|---|---|---|
| `metadata_unreadable` | Failed, twice | hang-1651, on shared cores | Passed alone at be6eeaded, narrowly, and after the fix at ad98cce07 |
| `runbook_loop_after_move_bucket` | Failed | hang-1003 was still open | Passed at be6eeaded |
| `join_outrun_by_snapshots` | Was not green in time. At be6eeaded it failed twice | A join reads its 256 parents in turn, which took seconds each on shared cores. 0.6.0 failed there too, and its indexer went down | Passed in 34 s of 180, with two clusters on eight cores |
| `readers_stall_the_writer` | Failed: a write waited 3.6 s | Presumably the four clusters on its four cores | Passed alone at be6eeaded |
| `short_jobs_then_a_failover` | A write to 1,024 shards got 503 for 30 s | Presumably the same | Passed with two clusters on eight cores |
| `bucket_restored_under_running_nodes` | Never saw the missing label | Not proven. It gives `up` 8 s, and nodes took up to 10 s to listen | Passed with added prints |
| `takeovers.last_object_lost` | Two objects had the write, where it needs one | Presumably a hedged upload | Passed |
| `one_start_with_a_wrong_date` | Did not start | `libfaketime` was not installed | Passed |
| `dead_indexer_after_a_coordinators_restart` | Was stopped before its end | | Passed at be6eeaded |
| `certs_with_the_old_authority_first` | Failed | It wants green, and health is now yellow in the middle of a rotation | A copy that allows only that reason passed |
| `new_field_while_members_change` | Did not reach its check | It stops every member, as the old manual did | A copy that replaces all three with `add` and `remove` passed |
| `object_not_pieced_together`, `second_copy_unread` | Did not reach their checks | They look for plain bytes in objects that are now compressed | Copies that decompress passed |

Nobody else has checked those copies.

## An upgrade from 0.6.0, and restores to before it

Four feeds sent about 500,000 upserts, sets, adds and deletions through switches and the full stop, and resent what got no answer. A model of their acknowledgements gave each document's state at any instant.
The index was restored to four instants before the new release started, and to one after. So was an index that 0.6.0 had deleted.
Every source matched, by scroll and for the fed index by get, as did five counts and two aggregations. So did the live index, also from an indexer that was rebuilt on an empty disk. Versions were not compared.

It passed at 600e65ad7 and at 102607390, where the format rose to 5 and two restores began from a base of 0.6.0. It passed again at b5a32eccd, with 359,000 writes. On the shared cores the first start took 43 to 59 s.
