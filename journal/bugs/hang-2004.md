# hang-2004: after a power loss everywhere, searches were away for 340 s

**Open in part.** 0.8.0 cuts the outage to 137 s, and the aim is 90. **Found by** a tester, a model, on 197 nodes. In a second such run searches were away for 431 s, and returned only after the load had ended.

**A wrong guess.** We blamed the replay. But in the profile of a copy that was five minutes behind, 1% of the samples were applying, and 88% were refusing, forwarding and resending searches. The outage fed on itself.

| Cause | Fix |
|---|---|
| Each waiting search asked all copies of all 40 partitions again and again, for 10 s. 200 queries a second became 17,000 packets a second at each machine | Once all replicas of a partition have refused or stayed silent, a gateway holds its searches (`Outages`). It asks about one such partition every 0.1 to 1.5 s, whatever the number of searches and partitions |
| Gets and refreshes repeated every 20 ms | `Access.persist` pauses for an eighth of the time that it has waited, up to 1 s |
| As loops slowed, every caller sought detours to every peer, through eight nodes each 200 ms. One that won by chance had all open calls sent again. That was a third of the calls | `NodeDetours` takes a detour only if it is far quicker. Each needless search doubles the silence that the next one takes |
| The long warm-up took a third of an indexer's first minute | It rests while a copy opens or works off a backlog |
| No file was synced, so every copy replayed from a snapshot that was about 100 s old | [A synced checkpoint](../synced-checkpoints.md), at most about 30 s old |

**Not taken.** Parking searches at the indexers, which would still decode each. Slowing a steady load of writes while all copies are behind. We thought that they apply it several times over once they have their cores, but cold ones do not.

**Cost.** A search that comes during an outage may wait 10 s for its end, and then 10 s for its answer. It sets out up to 1.5 s after a long outage has ended, plus an eighth of its wait. A get that waits for a writer is up to an eighth later.
A link that is cut soon after its peer was slow is left after up to 6 s, and not 0.3.

**With these fixes,** at c6795951d on 197 nodes, writes were back after 41 s and searches after 137. Times count from the cut.

| Shown by the records | |
|---|---|
| Indexers listened | After 35 to 68 s, half of them after 49. None had to open its partition again |
| Shards that no copy served | 208 of 256 after 62 s, 53 after 90, 19 after 110, and 7 after 130 |
| The last three partitions | They shared three machines, one in each zone, and waited only to catch up with the log. These had been among the busier ones of their zones under the same load before |
| Their processors | No idle time, and 4 to 9% stolen. On two other indexers' machines, compilers took 35% of the threads' time and applying 5% |
| Their feeds | The last partition's log grew by about 1,350 records a second throughout, which is the full rate. Its writers logged a limit twice, with 17,000 writes waiting at each |

So cold copies on full cores had to gain on a load that hardly yielded. While all copies of a partition recover, `FeedCredit` begins a limit only if they lose ground. A writer that knows the steady load also assures feeds of 1.5 times that.
That slower feeds would meet the aim is a guess: the starts and the compilers take their time anyway. They would also cost writes, which `aCopyThatCatchesUpSlowsNoUsualLoad` forbids for a short backlog.

**Also left.** While all replicas of a partition lag, each refuses a search once before one takes it. Searches with `max_staleness`, scrolls and points in time are not held.

**Tests.** `OutageTrafficTest` counts a gateway's messages at two sizes. Before, 200 waiting searches made 2,774 and 3,969, and slow indexers were sought by 3,954 detours in 20 s. It now allows 20 questions for each replica, and 120 detours. `PowerLossTest` counts the records that 3 and 12 indexers read. `DiskFolderTest.aCheckpointsFilesSurviveAPowerLoss`.
`FeedCreditTest.aSteadyFeedYieldsWhileAllCopiesAreFarBehind` is expected to fail: model copies with 24 s of work have not caught up after a minute.
