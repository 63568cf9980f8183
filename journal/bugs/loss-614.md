# loss-614: the stores that held a write were its only lasting witnesses

**Fixed.** **Found by** a tester, a model.

**How it showed.** With the log on objects and the members dead, only the writer and two bundled stores noted the last writes, while two indexers ran.
The stores came back with old disks and the writer with an empty one, and 30 positions were given again.

**Cause.** `WitnessRounds` told stores before indexers, and was content with two of them.

**Fix.** The rule for stand-ins must also hold with the stores left out, unless every other node has synced or is silent. Indexers are told before stores.
The rule is the same on both backends, since one round serves all shards, also in a switch.

**What failed.** That alone left one lasting witness where a slow member and one indexer ran, since a round waited only for further stores and indexers. It now waits for members too.
Leaving stores out altogether was not tried: without indexers, they are the only lasting witnesses of writes to brokers ([loss-511](loss-511.md)).

**Test.** `StandInsTest.storesThatMayHoldAWriteTakeNoOtherWitnessesPlace`. Four of its five cases fail without the fix; the fifth shows that stores are still told.

**Cost,** not measured. While members are late, writes wait for the indexers' disks. With fewer than two indexers they wait for the members, for up to 200 ms when those fall silent.
