# test-3: checks that were loosened after they failed

**All are restored or replaced.** From the project's own records.

| Check | Now |
|---|---|
| `BrokerChaosTest` replaced the bad disk when a takeover waited | Every takeover must end by itself again. The 25 seeds that it runs pass. One of the first 200 met the open case of [hang-10](hang-10.md), which has a test of its own |
| `cut-writers` let each shard use any gateway while a writer was cut off from all its clients | Each of the other gateways must write to every shard within the usual 2 s. That took a fix of [hang-13](hang-13.md) |
| Two limits of the overload tests | Restored. Both were missed, which is [hang-16](hang-16.md) |
| The scores of `FollowingTest` | Restored, with the fix of [wrong-17](wrong-17.md) |

The first `cut-writers` asked it of the cut-off writer's own gateway, which reaches no other writer. Only giving that writer every shard could pass, and every other gateway would then fail. So it was replaced, and not put back.

The run of `BrokerChaosTest` with rot has accepted waits for a damaged block from its start. It could also remove the last file of a second disk, which its own rule forbids; a seed met that, and `Rot` now spares that file.

The outside checker's judge took a 202 for a stored order even when it named the unfinished order that was the same, and then accused the next order. It now reads the version in the answer.

`cut-writers` then met a mistake in the judge, which took the 202 for a repeat of an unfinished order as a stored one. It now reads the answer's version; a second model checked that.
