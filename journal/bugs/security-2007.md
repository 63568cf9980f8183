# security-2007: a read token's consumer could stop all writes

**Fixed. Found by** a tester, a model.

**How it showed.** A token with `read` alone registered a consumer and never committed. Cleanup then waits until the disks are full.

**Cause.** Holding the log without a bound took only the right to read.

**Fix.** A new consumer takes `write` or `operate` as well. A token that writes can fill the disks anyway. An operator can register one and assign it to a token that only reads, whose program then runs unchanged, since registering one's own consumer again is still allowed.

A bound on what such a consumer holds would have kept every program starting, but cleanup would then delete what a registered consumer has not read.

**Cost.** A program that registers a new consumer with `read` alone gets 403, which names the way out. Consumers that exist or are assigned hold the log without a bound, as before.

**Tests.** `TokensTest.aTokenThatOnlyReadsHoldsBackCleanupOnlyIfAnOperatorLetsIt`.
