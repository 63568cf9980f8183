# hang-2015: the Java client did not fail over behind balancers that answer 503

**Fixed. Found by** a tester, a model, on real processes.

**How it showed.** The client had three balancers' URLs, and the node behind them died. Every get and search failed, though another writer served.

**Cause.** Any answer counted as a living node's, and a call gives up after three refusals. The cluster's other writers come after the client's own.

**Fix.** A 502, 503 or 504 that the cluster did not word counts as no answer, for requests and probes. So that URL is suspect until a probe gets through.
Three nodes that are cut off together give the cluster's own 503s, so a call's last try now goes to another writer, unless the refusals are for overload.

**Cost.** That last try may cross zones. **Tests.** `HttpApiTest.leavesBalancersThatReachNoNode`, `leavesNodesThatAreAllCutOff`.
