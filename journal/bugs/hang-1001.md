# hang-1001: a writer that was cut off stayed ready

**Fixed** in 0.7.0. **Found by** a model, on real processes, that gave one writer the last step of a rotation of certificates too early.

**How it showed.** The writer answered every write with 500 after 8 s, and `/readyz` with 200, so a load balancer kept sending to it.

**Cause.** Readiness went by the writer's own copy of the metadata, in which it was still up.

**Fix.** A writer is not ready while it hears no metadata leader and more than half of the backends' servers do not answer it. Either alone is an outage elsewhere, which must not take every writer from its balancer.

**Cost.** If the metadata and most servers are down at once, no writer is ready, though some shards may still take writes.

**Test.** `ProbesTest.aWriterIsNotReadyWhileItReachesNeitherTheMetadataNorMostServers`.
