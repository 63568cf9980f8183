# hang-1001: a writer that was cut off stayed ready

**Fixed** in 0.7.0. **Found by** a model, on real processes, that gave one writer the last step of a rotation of certificates too early.

**How it showed.** The writer answered every write with 500 after 8 s, and `/readyz` with 200, so a load balancer kept sending to it.

**Cause.** Readiness went by the writer's own copy of the metadata, in which it was still up.

**Fix.** A writer is not ready while it hears no metadata leader and more than half of the backends' servers do not answer it. Either alone is an outage elsewhere, which must not take every writer from its balancer.

**Cost.** If the metadata and most servers are down at once, no writer is ready, though some shards may still take writes.

**Test.** `ProbesTest.aWriterIsNotReadyWhileItReachesNeitherTheMetadataNorMostServers`.

## Java clients

A client that knew only its own zone's URLs failed every read while that zone was down. It now learns the writers' URLs with its routes, tries each once, and uses those that answered while its own fail.
They are not mixed with its own, since a read in another zone costs money. `HttpApiTest` has both cases.

On real processes with a tiny load, no query failed while a zone was killed for 12 s. An earlier run had overloaded its three cores before the kill, and failed no query from 3 s after it.

A tester, a model, found by reading that any answer passed the trial. Behind a tunnel, another server at a writer's address could so have its 404 taken for a missing document. The trial now needs a 200 from `/_log/routes`. A mock server showed it, in `HttpApiTest`.
On real processes, a writer with the wrong certificates then answered `/readyz` with 503.
