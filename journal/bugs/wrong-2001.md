# wrong-2001: `promote` gave positions that the old cluster had given after a recovery

**Fixed** in 0.8.0. **Found by** a model as tester, on real processes.

**How it showed.** The cluster was recovered with a gap while its mirror was away, and took writes. The promoted cluster gave the same positions, and a consumer missed writes.

**Cause.** Both skipped 2<sup>40</sup> positions from the same end.

**Fix.** A promotion skips 2<sup>44</sup>, which clears 15 recoveries that the mirror never saw. Clearing all 500 that a cluster can have takes 2<sup>49</sup>, and positions would then leave the range of a JSON client's doubles after 16 promotions. With 2<sup>44</sup> they stay in it for 500.

**Cost.** Rows beyond position 2<sup>47</sup> have no `RowMark`, and are read to change segments. That now comes with the eighth promotion. Two clusters that are promoted from different mirrors of one cluster still give the same positions.

**Tests.** `MirrorTest.aPromotionGivesNoPositionThatTheOldClusterGaveAfterItsRecoveries`.
