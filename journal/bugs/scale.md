# Bugs found on many machines

| Bug | Found by | Test |
|---|---|---|
| Replicas were paired by name, so one zone could hold both | Planning the loss of a zone | `ClusterStateTest.aShardsReplicasAreInDifferentZonesHoweverTheIndexersAreNumbered` |
| Every waiting search retried both lagging replicas ten times a second, which kept them lagging | The full-size scenario, cold | `FreshnessTest.replicasThatBothLagAreAskedAgainOneAtATime` |
| A busy pair of replicas got every search twice | Reading the code after that run | `FreshnessTest.replicasThatAreBothSlowDoNotGetEverySearchTwice` |
| One set of replicas supplied all tied hits | Reading the merge | `SearchingTest.anIndexerThatHoldsMoreThanItsShareOfTheBestHitsIsAskedForAll` |
| All partitions uploaded snapshots at once, and pushed the log off the store | A quarter of the full-size scenario | None; only runs on many machines show it |
| A takeover never finished while its seals took longer than their fixed timeout of 1 s. | A hold that stayed on some writers at full size | `SwitchTrapsTest.aTakeoverFinishesThoughEverySealTakesThreeSeconds` |
| Some shards on objects stalled for 15 s or more after a zone came back. Its writers got healthy services fenced, and refused writers resent their whole backlog ([both](object-log.md)). The fences were reproduced and the stall was not, so the link is inferred. A full-size run after the first fix had neither | The full-size cluster | `PlacementTest.aNodeThatIsCutOffFromALiveServiceDoesNotGetItFenced` |
| Overloaded brokers were judged silent, and shards fell back to a backend that can take far less. A shard heard nothing while it queued, and parcels that only queued were sent again. [Silence is now the servers'](../fallback.md#what-counts-as-silence) | A ramp past the network's limit, on 5 writers | `FallbackTest.brokersThatAreOverloadedAreNotLeftAndGetNothingTwice` |
| A takeover under seals held for 3 s cost two seals and the timeouts before them, 9.8 s in simulation. Held links cost 5 s, because a writer made one commit at a time | Two writers cut off at full size | `TakeoverTest` |
| `bench-merge` ran out of heap on eight parts of 240 s | The full-size scenario | None; the launcher now gives it a larger heap |
