# loss-700: an empty file under a list's name made an emptied disk look sound

**Fixed.** **Found by** the developer of [hang-610](hang-610.md), a model, by reading. Shown in the simulator only.

**How it showed.** A broker came back with an empty disk, and then its `receipts-a` swapped names with an empty log. At its next start it no longer said that it had been emptied.
Beside a second lost copy, only witnesses would then have kept the shard from opening short.

**Cause.** A list with nothing to say has no bytes, so every empty file passes for one.

**Fix.** While the mark `receipts-began-empty` exists ([hang-612](hang-612.md)), an empty list says nothing, and neither do damaged ones.

**Test.** `SoundDiskTest.anEmptyFileUnderAListsNameDoesNotMakeAnEmptiedDiskSound`.

**Cost.** That of hang-612. A folder of 0.5.0 gets its mark at its first start.
