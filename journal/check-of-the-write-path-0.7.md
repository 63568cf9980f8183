# A check of the write path of 0.7.0

A tester, a model that had not written the code, read the [side loop](side-loop.md), [Raft's backtracking](bugs/hang-1450.md), the [asynchronous flush](wait-on-objects.md), the [beat](beat.md), the freeing of brokers' files and the [batches' new layout](bugs/loss-1040.md).
It then ran 679dfc53 as separate processes, on three to seven cores that were mostly full. **No write was lost, doubled or reordered, and no node stopped by itself.** Two runs failed their judge, and were not repeated.

| Run and seed | Faults | Verdict |
|---|---|---|
| Elections, 1530 and 1533: the load and judge of `testing/promises`, with TLS, and 10,762 registrations and removals of consumers | A follower misses up to 700 commands and the leader dies. A leader is cut off, and its successor dies. Pauses, old and empty disks, and one power loss on members and writers | Passed, and no command was undone |
| `power`, 1532, for 65 s | Four power losses everywhere, with a broker's disk old or empty | **Failed** on time: four answers were late, one by 0.9 s, while all nodes restarted on full cores |
| `upgrade` from 0.6.0, 1531 | Kills, and two power losses during the first start | **Failed.** Six answers were late on full cores. One key from before the stop got the 500 that [the upgrade's third step](../CHANGELOG.md#upgrading-to-070) describes, which the judge does not allow |
| `members`, 1534 | Three changes of the members, under partitions and kills | Passed |
| `bench` on objects, twice: 242,960 retail writes, with a median upsert of 2.5 KB | 29 switches, and 16 kills, pauses, cuts, held seals and brownouts | The second passed. In the first, the tester started another cluster on the same three cores: writes waited up to 56 s, and the generator was late. Every other check held |
| `bench` on brokers: 322,926 writes | Eight kills of a broker as it began to free a file, with 30 to 69 MB of it left | Passed. Each file was empty in the end, and no broker logged a warning |

In one process, 12,000 callers asked for the side loop, and nearly all hung up or reset before their welcome. No loop stopped, and no socket leaked.

| Verdict | [Promises](../docs/concepts.md#promises) |
|---|---|
| Held | 1, 2, 3, 5, 6, 7 and 8. Of 4, that a switch drops nothing |
| Missed on full cores, which the promise excuses | Of 4, the time to an answer |
| Not checked | Wrong clocks, so the order time was only read. A full Raft log, appends of 8 MiB and 40 writers. Damaged files, `recover` and an outside bucket. A power loss aimed at the freeing of a file |

One health report said for under a second that a member with an empty disk needed "a newer disk, or `shardlog recover`". It was copying the log, and needed neither.
