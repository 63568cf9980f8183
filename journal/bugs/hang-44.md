# hang-44: writes waited while credentials were renewed

**Found by** a tester (a model), who ran real nodes against a stand-in for STS that took 6 s to answer.

**How it showed.** No write to objects was acknowledged during a renewal, or all shards fell back, although the old credentials had minutes left.

**Cause.** The SDK's providers renew on their caller's thread, and one thread builds all of a `CallPool`'s requests.

**Fix.** `BackgroundCredentials` gives the last credentials until they expire, and asks the provider on a thread of its own. That covers every provider of the default chain.

**Test.** `BackgroundCredentialsTest`.
