# hang-60: the `declare-lost` that new writers waited for could not be given

**Fixed** before 0.5.0 was released. **Found by** an independent tester (a model), by reading, and shown on real processes.

**How it showed.** The only writer and the only indexer were killed, and two new ones were added. Health said that they would join once the old ones were declared lost. The command failed each time with `this node has not joined the cluster`.
So the cluster took no request again.

**Cause.** A gateway that has not joined hands each state to a sponsor before it uses it, and only gateways take the command. The test had committed the declaration straight to the metadata.

**Fix.** The version, the status and the declaration tell nothing of indexes, so they need no sponsor (`Metadata.syncNodes`).

**Test.** `ReadsWithoutMetadataTest.aWriterThatIsAddedWhileAllOthersAreCutOffWaitsUntilTheyAreDeclaredLost` now declares them through the new node's HTTP API.
