# loss-1120: a bundled store deleted objects after a zone was changed back

**Fixed,** before any release had it. **Found by** a tester, a model, by reading the fix of [loss-1005](loss-1005.md), and shown on real processes.

**How it showed.** Four stores lay in three zones. One started in a fourth, and died as it caught up. The others confirmed 100 objects. Then all restarted, with that zone as it had been, and 49 were absent.

**Cause.** A comparison that leaves a node out raised the horizon under the new placement, but kept the record of the old one. Back under the old one, guests testified that keys which they had never been sent were deleted.

**Fix.** Such a comparison voids the record. A guest testifies again after its next whole comparison.

**Cost.** None for requests.

**Test.** `ZonesTest.aFormerGuestDeniesNothingWhenAZoneIsChangedBack`. On real processes, the same steps lost nothing with the fix, or with the zone left alone.

**Tried again** by a tester, a model, on real processes. Three of five stores in turn started in another zone, died within 4 s, and came back in their own, twice with a restart of all. No read was wrong in 4,247 confirmed puts and deletes. It was one run, and a random load.
