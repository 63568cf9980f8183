# loss-60: a write that got "not in the log" landed when a cut link healed

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), by reading, and shown on real processes (`run.py refused-write-lands`).

**How it showed.** A gateway's link to a writer was cut for under 5 s, while the first write to an index waited for the metadata. The write had no key and a `timeout` of 1 s. It got the 503 on which clients send again, and was then in the index.
Pacing, a full queue and a held alias turn writes away in the same manner. With the default 8 s, TCP gives the connection up first, unless a proxy holds it.

**Cause.** The router says that a write can never land once every copy that it sent has been turned away. `NodeDetours` sent a second copy round the link without telling it, and passed on that copy's refusal. The first still lay in the socket.

**Fix.** The router's calls take the same ways, but fail as unknown when the way changes. It resends them itself, and so counts both copies. The answer is now the 500 of an unknown outcome.

**Why no simulation saw it.** Its cut links drop messages, where TCP delivers them late.

**Test.** `CutLinkTest.aWriteThatAFailedLinkStillHoldsIsNotSaidToBeUnlogged`.
