# hang-2591: one unlucky PUT moves shards off a store that is always somewhat slow

**Open. Found by** a model, when new messages reshuffled the draws of two tests. With PUTs of 240 ms at the median and 600 to 750 at p99, a writer now and then falls back for 5 s. No write fails.

**Cause.** The limit grows only from a usual wait of 183 ms, and such a store has about 165. So a first PUT of 550 ms looks like a dead store, and a later write of 800 ms like a brownout.
That is the rest of [hang-1612](hang-1612.md): the rules that answer every write within 1 s leave such a store at its first straggler.

**Tried.** A backend's first writes got 800 ms in place of 550. The failing seed still fell back, and a store that is slow from the start was no longer left. It was dropped.

**Not built.** The lead-in's rounds could set the first limit. But cold rounds would then delay the verdict on a dead store, and the later straggler would remain.

**Tests.** `FallbackTest.aStoreThatStallsOnceForLessThanASecondIsKept` is expected to fail. `StallTest.aSwitchToAStoreThatIsSlowFromItsFirstWriteDoesNotBounce` and `aStoreThatIsAlwaysSlowIsKept` show it by their draws. The first failed for 2 of 24 seeds before this release's changes to fallbacks, and for 6 of 24 with an early form of them.
