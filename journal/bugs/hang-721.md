# hang-721: a drain filled a nearly full bundled store, and moved nothing

**Fixed in part.** The store no longer fills, but the tester's script still moved no segment in 30 s. That run was not traced, and the script was not kept. **Found by** a tester, a model. [hang-675](hang-675.md)'s fix made it possible.

**How it showed.** With room for one of four segments, a drain to brokers filled the store, was refused, and began again.

**Cause.** The spare copies of up to eight segments were made at once, whatever the room.

**Fix.** The coordinator begins a copy only if the store has room for it beside those under way (`StoreRoom`). If not even one fits, it says how much it needs.

**Cost.** A copy's room stays reserved for 7 s after it ends, so a drain is slower in a cramped store. A segment that a takeover ended has no recorded size, and reserves nothing.

**Test.** `SparePacksTest.aDrainBeginsNoMoreCopiesThanFitInTheStore` fails without the fix.

## Open

A drain waits while the store has less room than a shard's next segment, since the spare copy must be whole before the original goes. Health names the ways out. `SparePacksTest.aDrainWithRoomForHalfASegmentEnds` is expected to fail.

**Wrong guess.** That the room which a moved segment frees is not used again. With room for one and a half of four, in a simulated store that counts its real bytes, the drain ends within 30 s (`aDrainWithRoomForOneOfFourSegmentsUsesWhatEachFrees`). So the tester's store may have had just too little for one.

**Failed attempt.** Where the store lacked room, the brokers' copy replaced the original at once, and its spare copy was left to follow in the freed room. In the simulator, the drain with room for half a segment then ended.
But the bucket has no copy in between. With spare packs refused, as when something else takes that room, and the brokers' disks lost a minute later, all four shards lost writes that had been safe in the bucket.
With the packs allowed, none did. It trades a wait for a risk, which `archive=off` already offers, so it was not kept.

**Not tried.** Keeping the original as the spare copy, or moving a segment in parts. Each changes when history may be deleted.
