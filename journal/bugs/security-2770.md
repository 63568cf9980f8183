# security-2770: a coordinator swept with the bucket and the keys of its start

**Found by** a tester, a model, in the fix of [security-2003](security-2003.md). No release had it.

**How it showed.** A cluster without indexers ran `move-bucket`, and later removed its last object-log service. The new bucket kept the spare packs of deleted writes, with green health, until the coordinator restarted.

**Cause.** Coordinators had never used the bucket, so they followed neither a move nor a change of its keys. They looked for the label in the old bucket, or with the old keys, and a missing label is taken as a bucket that was given up.

**Fix.** A coordinator takes new keys as the bucket's other users do. Before each look for a label it also takes the bucket that its files name, and opens the folders anew if that is another.

**Cost.** It reads two files a minute while it has to sweep. The old bucket's client stays open, unused, until it stops.

**Tests.** `DeletedWordTest.itLeavesTheSparePacksOfTheLastServiceInAClusterWithoutIndexers` and `KeyringTest.aCoordinatorTakesNewKeysAndNeedsNoRestartToGoWithoutAny`.
