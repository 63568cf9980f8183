# wrong-70: writers and indexers that all moved at once joined beside their old runs

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), by reading, and shown on real processes (`run.py all-gateways-move`).

**How it showed.** Every writer and indexer was cut off, and started again under its name at a new address. The new runs joined at once and acknowledged a write. The old ones confirmed each other's state, and answered gets without it.

**Cause.** A node that is [announced](../reads-without-metadata.md) is no sponsor, and one that finds no sponsor needs none. The model adds one node, and moves none.

**Fix.** The metadata refuses to announce the last sponsor while another node is announced, so the others wait until that one answers or is declared lost.
Two cases prove that the old run is gone, and need no declaration: another node has taken its address, or `recover` has run since it joined.

**Not taken.** Trusting a node that brings its own disk. A copy of the disk looks the same, and so does one on which a refused run has noted a version.

**Cost.** An operator who moves all of them at once must declare one lost. Health names it.

**Tests.** In `ReadsWithoutMetadataTest`, `whenAllMoveAtOnceNoneJoinsUntilTheLastIsDeclaredLost` and `afterARecoveryAllMayMoveAtOnce`.
