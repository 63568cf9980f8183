# crash-611: another small file under a list's name stopped a broker

**Fixed.** **Found by** a tester, a model.

**How it showed.** After `state/receipts-a` and `seen-ends` swapped names, the broker stopped at each start with "a malformed ReceiptFiles$Contents".

**Cause.** Any file with a plain checksum was decoded as a list, and a failure to decode was fatal.

**Fix.** What does not decode is a damaged list. The `seen-*` files no longer have plain checksums, and take no list for their own ([hang-610](hang-610.md)).

**Tests.** `SoundDiskTest.anotherFileWithAPlainChecksumUnderAListsNameIsOnlyDamage` and `SeenFilesTest.aRolesFilePassesForNeither`.

**Cost.** None. The lists' format is unchanged.
