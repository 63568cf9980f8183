# Bugs at the public interfaces

| Bug | Found by | Test |
|---|---|---|
| Only the Java client refused `drop` and `claim`, and writers took them from anyone. A token with just the right to write could hide an index's documents in a shard | Reading the code | `EntryTest.aClientMayNotLogADropOrAClaimAnywhereInAnAppend`, `SocketNetworkTest.whatOnlyNodesMayAskIsRefusedEvenWithTheClustersToken` |
