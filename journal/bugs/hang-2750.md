# hang-2750: a switch to a starved, slow store is long in beginning

**Fixed. Found by** a model, through a failing test. A guarded switch to a service on full cores, with PUTs of 2 s, moved its first shard after 13 to 48 s, and was rolled back as much later.

**Cause.** A shard dropped its lead-in whenever the target was out of reach for a moment. Since [hang-1612](hang-1612.md), one to a slow target lasts 4 s, and so it began again and again.

**Fix.** The lead-in goes on through such a moment, and counts for 0.8 s after its end. The shards then tried the target within 5 s, in three seeds.

**Cost.** A target that has just come back may get its shards without a fresh lead-in.

**Test.** `CrowdedSwitchTest.oneThatStaysSlowIs`, unchanged.
