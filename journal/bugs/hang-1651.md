# hang-1651: a metadata member replayed its log five times before it ran

**Fixed** before any release. **Found by** a model, in the last check of 0.7.0.

**How it showed.** A cluster with 40,000 mapped fields must restart within 40 s. On four cores it took 37 and 36 s, and twice missed the limit when other clusters shared them.
The members listened 14 s after the brokers, and then held four elections.

**Cause.** Each entry of a member's log copies the map of values, so a replay of a long log takes seconds. 0.6.0 made two before a member ran. Changing the members added three: two for the seating, and one at the gate.

**Fix.** The seating and the gate share one replay, and the version at the gate is read from the last patch. That leaves two. The restarts then took 26 and 19 s on the same four cores, in one run, with less load on the machine's others.

**Left.** The four elections, and the copy itself. A map that shares its unchanged parts would end the copy, for every commit too.

**Test.** `StoreFormatTest.theLatestVersionIsKnownWithoutAReplay`. No test counts the replays.
