# wrong-23: an earlier put with the same size and CRC32C was served

**Fixed.** **Found by** a reading of the code that the testers' list of suspects names, and reproduced in simulation by a fixer (models). It was not run on real processes.

**How it showed.** A key was put twice with contents that end in their own CRC32C. A full store kept the first. With both files of the second lost, a GET gave the first. The cluster itself never puts other contents under a key.

**Cause.** `KeyVersion.resembles` went by size and CRC32C.

**Fix.** An entry also has the contents' CRC-32, of another polynomial.

**Option not taken.** Never using an earlier put would lose an acknowledged object when the only disk of its unacknowledged second put dies.

**Test.** `LastCopyTest.anEarlierPutWithTheSameChecksumDoesNotPassForOneOfWhichNothingIsLeft`, seen to fail first. `OldDiskFormatTest` reads the earlier format.

**Cost.** One more checksum for each put, unmeasured. The inventory has a new version, which 0.3.0 does not read.

**Left.** Entries of 0.3.0 and before have no CRC-32, and are compared as before.
