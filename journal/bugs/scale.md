# Bugs found on many machines

| Bug | Found by | Test |
|---|---|---|
| Replicas were paired by name, so one zone could hold both | Planning the loss of a zone | `ClusterStateTest.aShardsReplicasAreInDifferentZonesHoweverTheIndexersAreNumbered` |
| Every waiting search retried both lagging replicas ten times a second, which kept them lagging | The full-size scenario, cold | `FreshnessTest.replicasThatBothLagAreAskedAgainOneAtATime` |
| A busy pair of replicas got every search twice | Reading the code after that run | `FreshnessTest.replicasThatAreBothSlowDoNotGetEverySearchTwice` |
| One set of replicas supplied all tied hits | Reading the merge | `SearchingTest.anIndexerThatHoldsMoreThanItsShareOfTheBestHitsIsAskedForAll` |
| All partitions uploaded snapshots at once, and pushed the log off the store | A quarter of the full-size scenario | None; only runs on many machines show it |
