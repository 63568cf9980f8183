# loss-764: a node destroyed a data file that had swapped names with a small one

**Fixed.** **Found by** a tester, a model.

**How it showed.** On each broker, a data file and `seen-ends` swapped names. The next start replaced the data with 36 bytes.

**Cause.** Whatever was not sound under a name at the top of a data folder was overwritten or deleted. Only roles looked into their files first.

**Fix.** All users of that folder go through `TopFolder`, which sets a role's file aside before its name is used. A start moves it into `state/`. That covers the labels, `seen-*`, `witnessed-*`, the probe, the lock and all drafts.
Brokers, members and the object store each say what their files look like (`PreciousFiles`). An emptied `state/` gets nothing back, since one file would hide that it is empty.

The same mistake was in a broker's drafts of receipts, and in the object store's drafts and its `spare`.

**Tests.** `DataFolderTest`, `LastCopyTest.anObjectOutlivesANameThatItGetsJustAfterAStart`, and a case of `BrokerDamageTest.blocksUnderANameThatIsOverwrittenOrDeletedAreRescued`.

**Cost,** unmeasured. On those roles, each use of a small file first opens it and reads 4 bytes. After a swap under a running node, the role sees its file again only at the next start.

**Not covered.** An object or a member's file that has lost both its name and its first 4 bytes is not recognized. A list of receipts or an inventory at the top counts as missing. A member's own drafts are [hang-852](hang-852.md).

**What failed.** Rescuing the store's drafts only at a start: a running store overwrote `store.draft` with its next inventory.
