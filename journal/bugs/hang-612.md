# hang-612: a broker that lacked only its lists of receipts counted as emptied

**Fixed.** **Found by** a tester, a model.

**How it showed.** `receipts-a` and `receipts-b` were deleted on two stopped brokers. Every block had all its copies, but every shard waited for a position that was never written.

**Cause.** Logs without lists were the sign of a folder that was emptied under its broker ([loss-20](loss-20.md)). Missing files were thus taken for evidence.

**Fix.** The evidence is now a file that exists (`EmptyMark`). A broker whose log vanishes makes `receipts-emptied` before it confirms another block.
A new disk has `receipts-began-empty` until it lacks nothing, so it stays new if it loses its lists. A folder with blocks and no mark is only damaged.

**Not taken.** The tester proposed to trust a disk that holds the open segment from offset 0. But an idle broker's logs hold no receipts to check that against,
and an emptied folder can hold all of a newer segment while an older one is gone.

**Tests.** `SoundDiskTest.brokersThatLackOnlyTheirListsDoNotCountAsEmptied`. `BrokerDamageTest`'s three tests of emptied folders guard the other side, unchanged.

**Cost.** A new disk syncs its folder twice more, and a broker lists its folder up to twice more each second.
Earlier releases made no mark. A folder that was emptied under one of them, and gained a data file but no list before its broker's last stop, about a second later, now counts as damaged.

**Left.** A folder with no block and no list counts as emptied, as any empty one does.
