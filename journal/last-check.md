# The last check of the promises before 0.5.0

A tester, a model that wrote none of the product, ran [the outside checker](../docs/internals/outside-checker.md) on `39985612`. The bench and the second `runbook-upgrade` ran on `9a93fea7`.
**No write was lost, doubled or reordered, and no answer was wrong.** Some answers were late, and one open bug costs more than was stated.
In [the third check](#the-third-check), on starved cores, three switches did not settle and one cut failed searches.

## Method

Clients record what they send and get back while 18 or more real processes fail, and a judge reads only that record. Faults lasted 90 s where a scenario lets that be set.
Other work kept the 32 cores full, mostly at a load of 100 to 190. The [runs](#runs) had 1,227,364 appended writes, 146,651 document writes, 178,134 gets and 48,534 searches.

The checker gained `outages`, `detours`, `three-failures`, `recoveries`, `runbook-upgrade`, `new-field-in-outage`, and points in time. It now reports how long the nodes waited for cores.

## Why clusters did not turn green on busy cores

`feeds 1` and `partitions 71` had failed before, and failed again. So did `power 9101`, `old-disks 9102`, `restores 9111` and `windows 9112`: six of six gave up waiting.
The metadata elected leaders with no fault, and writers kept the object log on probation, since one slow probe starts that again.

The checker had started every node in its caller's session, and Linux shares busy cores among sessions. So a whole cluster got the share of one node of `shardlog up`, or less.
Each node now has a session of its own. The six seeds were run once more, with the same limits.

| | One session | A session for each node |
|---|---|---|
| Seconds in the run queue for each second on a core | 11.5 to 14.1 | 2.3 to 3.7, at a like load |
| `feeds 1`: longest wait for green, and slowest append | Over 90 s; 2.83 s | 12.6 s; 1.82 s |
| `partitions 71` | Over 90 s; 4.06 s | 12.2 s; 1.90 s |

## Runs

| Runs | Result |
|---|---|
| `feeds 1`, `partitions 71`, `power 9101`, `old-disks 9102`, `changes 9103`, `members 9104`, `zones 9105`, `fleets 9107`, `restores 9111`, `windows 9112`, `followers 9113`, `layouts 9114`, `clocks 9115`, `gray 9116`, `backlogs 9117`, `cut-writers 9118`, `recoveries 9123`, `detours 9125` | Passed |
| `upgrade 9126`, from 0.4.0 with two power losses | Passed |
| `runbook-upgrade 9121`, from 0.4.0 | Four appends took up to 2.55 s while every node started. The new scenario also mistook a token that its own load had made for a change. With that mended, a second run passed |
| `damage 9106` | One hold ended after 0.74 s, where 0.7 is allowed, on cores that were 99% busy |
| `three-failures 9124` | Twenty appends took up to 3.7 s. Each went to a node that had woken from a long pause within the last 1.7 s. Whether that needs busy cores is not known. Its load is light, since clients keep trying the frozen nodes |
| `outages 9122`, `new-field-in-outage` | [hang-7](bugs/hang-7.md), in one outage of five, and then on purpose. A new field or index in the log stops gets of **other** indexes in that shard, and searches with `max_staleness=0`. With a known field both go on |
| `backends 9108` | The judge was wrong. It took a segment for reopened, but the two reads overlapped: 143.587 to 143.731 s, and 143.673 to 143.721 s. It now compares their times, and passes the same record. A new doctored history shows that it still catches a reopening |

The bench ran the three failures together on 256 shards. Its nodes share one session on purpose, and in the second run below they queued 12 s for each second on a core.

| Run | Writes, all right | Longest wait | The generator |
|---|---|---|---|
| `three-failures.json` | 4,112,808 | **21.3 s**, where 5 is allowed; 11 s before any fault | 0.9 s late |
| A day with indexers, a frozen bucket and a lost disk too, at 10,000 writes/s | 1,609,540 | **96 s**, where 2 is allowed; it missed five more limits | 1.3 s late |
| `three-failures.json`, at a tenth of its rate | 407,888 | **5.4 s** | On time |
| `three-failures.json` again, while the load rose from 45 to 94 | 4,112,808 | **9.6 s** | 0.2 s late |

A lack of CPU is the likely cause of these waits. `three-failures.json` has since passed three of three on a quiet machine at `6f1855d9`, with longest waits of 3.8 to 4.0 s.

## The second check

Another tester, also a model, judged a repeat on `ceab394a`, with the same seeds and limits and a load of up to 200. Of 25 runs, **18 passed, five were late, and two failed otherwise**.
No write was lost, doubled or reordered. The records had 1,070,735 appended writes, 107,775 document writes and 134,178 gets.

| Runs | Result |
|---|---|
| The bench's `three-failures.json`, and 17 of the checker's runs | Passed. The bench's longest wait was 4.1 s |
| `feeds 1`, `followers 9113`, `layouts 9114`, `backends 9108` | **Late.** Sixteen appends took up to 3.05 s, where 2.2 is allowed, and four holds up to 2.23 s, where 0.7 is. Those that the judge listed met an indexer under 30 s old, on cores that were 98% busy or more |
| `three-failures 9124` | **Late** again. Four appends took up to 2.89 s, and the three listed met an indexer that had just woken |
| `outages 9122` | [hang-7](bugs/hang-7.md), in **four outages of five**. Fresh searches got 503, and some gets timed out. In those four a new field entered the log as the outage began, and in the fifth none did |
| `recoveries 9123` | 57 answers differed from the judge's replay, since deletions were remembered past 60 s: one for 67 s, with no owner for about 49 of them. That [is the design](running-time.md), but the manual did not say so |

The manual now says so. A judge that leaves out the time between owners (fe648220) passes that record, and gives the other 23 their old verdicts.
A reviewer found that it also skips idle time after a takeover, and so is less strict. It was taken out, and replaced in the third check.
That record does not show that a deletion is ever forgotten.

Beside these runs, the tester found **two wrong answers in health's recoverable age** ([wrong-113](check-of-the-fixes-of-losses.md)). The runs were not repeated on their fix, `1078be07`.

## The third check

A third tester, a model, ran the same seeds and limits on `78c29986`, and added `archives 9127`, `lost-brokers 9128` and `new-field-in-outage`. The load reached 340, and most runs' nodes queued 5 to 7 s for each second on a core.
Of 28 runs, **6 passed, 15 were late, and 7 failed otherwise**. No write was lost, doubled or reordered, though four runs stopped before their last checks. The records had 831,399 appended writes, 72,854 document writes and 89,153 gets.
Those seven, but for `recoveries`, and `three-failures` then ran once more, three at a time.

| Runs | Result | Second run |
|---|---|---|
| `lost-brokers`, `restores`, `partitions`, `new-field-in-outage`, `upgrade`, and the bench's `three-failures.json` | Passed. The bench ran on calm cores, and its longest wait was 4.0 s | |
| `outages`, `archives`, `backends` | **An order to objects had not settled after 90 s** with no fault. In the two records that were read, shards moved and fell back again and again, health said so, and writes went on | All passed, queueing 0.5 to 0.9 s a second |
| `detours` | In one cut of ten, between two zones, **searches with `max_staleness=0` got 503 on every node** about 5 s in. Writes, gets and consumers went on | Passed, queueing 0.9 s a second |
| The 15 that no other row names | **Late.** Over all runs, 235 appends and 26 holds. Some had no answer when their client gave up, after 4 or 10 s | `three-failures` was late again, by a node that had just woken: 2.9 s, on full cores |
| `recoveries`, `power` | 37 answers differed from the replay, all by deletions that were remembered across an outage, as the manual says. `power` was late too | `power` had three late holds, on full cores |
| `runbook-upgrade` | The scenario gave 0.4.0 an option of 0.5.0 | It took the tokens' two new, empty fields for a change. With both mended, a third run passed |

A lack of CPU is the likely cause of the unsettled orders and the 503s. One calm run of each does not prove that, and 0.4.0 was not run under the same load.

The judge now leaves out only the time from a shard's last record to the next takeover, which it reads from the chains. That clears those 37 answers and the second check's record, and changes no other verdict of this check.
It fails the same record if the takeovers are dated 80 s earlier. No record yet shows that a deletion is ever forgotten.

| Promise | Verdict in the third check |
|---|---|
| Those [below](#the-promises) on saved writes, order, true answers, restores, recoveries and 0.4.0's data | Held |
| An answer or a refusal within 2 s, or when the hold ends | **Late** |
| A switch converges, and searches go round a failed link | **Broken** on starved cores, and held on calmer ones |
| Gets and searches go on without the metadata, also past another index's new field | Held |
| New: segments leave the brokers and read the same from the bucket, and writes go on without the bucket | Held |
| New: a recovery without brokers loses at most a minute | Held |
| New: `create`, `/readyz`, SIGTERM, limited and expiring tokens, the guarded switch, and scores in one round | Held in [separate trials](check-of-the-archive-and-rollouts.md) on `473c4312`, and not checked on this commit |
| New: secrets that change with no restart, the forecast, the logs of requests, containers, and two hours of brokers' disks at their real length | Not checked |
| The rest that is not checked below, but for `--accept-loss` and the archive | Not checked |

## The promises

These are the first check's verdicts. "Held" means that no record showed a breach.

| Promise | Verdict |
|---|---|
| An acknowledged write survives kills, pauses, cuts, power loss, damage, and one old or empty disk | Held |
| Consumers see it once, at one position, in one order, from one backend. Timestamps never fall | Held |
| Nothing lands after a seal, and a slow seal sets off no storm of retries | Held, with up to 1.11 attempts for a write |
| Resends and idempotency keys get the same answer. A refused write is not logged | Held |
| An answer or a refusal within 2 s, or when the hold ends | **Missed** in three runs with a session for each node |
| A p99 under 2 s during a seal | **Missed** by the bench, on busy cores. Not checked on quiet ones |
| An interrupted switch converges. Cleanup waits for consumers and the retention | Held |
| Outcomes, versions and conditions are true. A write is applied or on record | Held |
| Gets are fresh. Searches are whole, exact, and fresh after a refresh. `max_staleness` and the lag header are true | Held |
| Replicas agree, also when rebuilt, and through changes of the layout | Held |
| Aliases and deletions of indexes act at one moment | Held |
| Scrolls and points in time show one view | Held |
| Named producers learn where they were. Exports and the feed of changes equal the replay | Held |
| A restore gives its instant, and a reindex loses and doubles nothing | Held, with one alias and no gap |
| `recover` keeps every write without the metadata and one broker's disk | Held, twice, with old members' disks. Empty ones were not drawn |
| Reads and writes go round a failed link between nodes or zones | Held, in seven cuts |
| Writes and consumers go on without a metadata majority | Held, in five outages |
| So do gets and searches | **Broken** by hang-7, and otherwise held |
| A writer that is cut off loses its shards. One wrong clock changes nothing | Held |
| Drains, removals, `declare-lost`, new backends and members, and a lost zone cost no write | Held |
| Consumers' owners, revoked tokens, the history, and no green with a dead node | Held |
| What 0.4.0 stored opens whole: both backends, snapshots, aliases, consumers and tokens. A switch there and back follows | Held |
| What 0.1.0 to 0.3.0 stored opens whole | Not checked here. The command line's `UpgradeTest.everythingThatAReleaseStoredOpensWhole` has a case for each of the four releases |
| Pacing keeps searches seconds old | Not checked. `backlogs` shows only that answers stay right under bursts |
| `--accept-loss`, `archive=on`, `move-bucket`, a recovery in mid-switch, and rolling upgrades, which no release allows yet | Not checked |
| Guards and rollbacks, the Java client, `load`, the console, limits, scores, analysers and the other queries | Not checked |
| 400,000 writes a second, 160 nodes, 30 TB, and a consumer 40 minutes behind | Not checked |
