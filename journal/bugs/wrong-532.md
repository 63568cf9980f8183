# wrong-532: writes followed a swap that a recovery then undid

**Fixed.** **Found by** the simulator, seed 2000000081 at 836678f1.

**How it showed.** After a recovery with no loss, the resend of a sound `_append` through an alias got 409.

**Cause.** Only the answer to a swap waited for the archive. Writes followed the swap at once, and were acknowledged. The metadata was then lost, and the alias pointed at its old index again.
Those writes lay in an index that the alias had never had. A read through it missed them, and a resend matched none of the alias's layouts.

**Fix.** A writer holds a moved name and its new index until the change is archived or owed (`UnarchivedMoves`). With a debt, `recover` names the loss.

**A wrong guess.** The check of [wrong-35](wrong-35.md) was suspected. The resend's own inquiry finds the same entry without it.

**Not taken.** A resend could try every index as a layout. That ends the 409, and leaves the writes where the alias does not show them.

**Test.** `LostSwapTest`.

**Cost.** A swap holds writes for one more put and two commits, or for 1 s in an outage of the bucket. Direct writes to the new index wait as long.

**The first fix left a case.** If no metadata leader answered, writes went on after about 3 s. The swap might have been answered, so waiting would have stopped writes for a plain outage of the metadata.
Now a writer confirms a swap's release only once it holds no name for it, and holds them for as long as it takes. `soIsOneThatWasFirstSentWhileTheMetadataWasDown` fails without that.

**Its cost.** If the metadata stops in the middle of a swap, writes to its names wait until it is back, as they already did under the hold. So they do on a writer that was cut off before the release.
