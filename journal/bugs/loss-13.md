# loss-13: a late link put writes on a backend that had been drained

**Found by** this round's tester of the core (a model), on real processes.

**How it showed.** In mid-switch the writers' connections to the metadata stalled, and they went on acknowledging over the bridge. The operator rolled back, drained the target and removed its service.
Then the link committed. Its writes lay only on a backend with no server, and health was green.

**Cause.** Drains and removals cannot see a bridge, and a link was checked only for brokers that had restarted or left.

**Fix.** `LateLinks` checks a link's or an announcement's place where it commits. It refuses a server of any role that has left, and an excluded backend, as a drained one is, unless the shard is on it or ordered to it.
The refusal is recorded, so it stands if the backend is allowed again, and the writer withdraws its cut as for [hang-1](hang-1.md).

**Looked at too.** A drain cannot start while any shard is ordered or cleared to its backend. An announced segment counts as use, so its link is never refused for a drain. A drain's own copies are checked where they commit.

**Test.** `ChangesTest.aLateLinkPutsNoWriteOnABackendThatWasGivenUpMeanwhile`, for both backends and for a removal without a drain. It fails without the check.

**Cost.** None in the usual path. A fallback that is under way when its backend is excluded is now called off.

**Left.** Servers that are turned off without a drain or a removal can still get a late link. The shard's readers then wait until they are back.
That breaks no promise: it costs time, and no write.
