# Bugs at the public interfaces

| Bug | Found by | Test |
|---|---|---|
| Only the Java client refused `drop` and `claim`, and writers took them from anyone. A token with just the right to write could hide an index's documents in a shard | Reading the code | `EntryTest.aClientMayNotLogADropOrAClaimAnywhereInAnAppend`, `SocketNetworkTest.whatOnlyNodesMayAskIsRefusedEvenWithTheClustersToken` |
| Producers expired from 14,336 on, below the stated limit of 16,384 | Reading the table against the manual; 15,000 real producers then failed | `ProducerTableTest.theLatestProducersUpToTheLimitAreAlwaysRemembered` |
| Each new Java producer scanned all the others, so making many took quadratic time | Reading the code | None: it changes only time |
| `load` printed a rejected row's escape codes and line breaks as they were, and indexers logged them so | Loading odd field names | `CarelessInputTest.aRowCannotSteerTheTerminalOrForgeALine` |
| An unknown op of 5 MB got an error of 10 MB | Sending one | `CarelessInputTest.anErrorQuotesLittleOfAHugeValue` |
| `--header-line -1` was ignored, `--delimiter '\t'` was refused, and a URL with no scheme got a Java exception's text | Trying wrong options | `CarelessInputTest.wrongOptionsAreNamed`, `aTabCanBeTyped` |
