# hang-1331: after a recovery, nodes forgot the members that had replaced the first ones

**Fixed** in 0.7.0, and in no release before it. **Found by** a tester, a model, on real processes.

**How it showed.** All members had been replaced, and a broker's `node.yaml` still had the first list, as on a machine of its own. It survived a restart, and `recover`. After its next restart it stayed down.

**Cause.** A recovery returns to the configured list, so the state has no seating, and `KnownMembers` stored that empty one over its own.

**Fix.** It keeps the last seating that named anyone.

**Test.** The end of `MemberChangeTest`.
