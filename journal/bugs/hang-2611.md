# hang-2611: the Java client gave up on a poll after 30 s

**Fixed** in 0.8.0. **Found by** a model.

**How it showed.** `call` failed as `UNKNOWN` after 30 s, which no page said, though the feed of changes may wait for a minute and health for ten. Such a poll also counted as a slow read, so it could go to a second node.

**Cause.** Only `read` added its wait to the timeout.

**Fix.** `call` adds the `wait` or `timeout` that its path names, and 30 s for health's waits without one. A poll is not hedged, and needs no turn.

**Cost.** Such a request to a client's only node waits that much longer if the node hangs.

**Test.** `FailoverTest.aCallOutlastsTheWaitThatItAsksFor`. It checks the timeout that is chosen, and waits for none.
