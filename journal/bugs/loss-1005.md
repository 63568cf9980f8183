# loss-1005: both disks that confirmed an object could be in one zone

**Fixed.** **Found by** a tester, a model, on real processes.

**How it showed.** Four bundled stores lay in three zones. With two zones paused, the third confirmed objects that only its own disks had.

**Cause.** A key lived on three neighbours in the list, whatever their zones.

**Fix.** Where two of the three share a zone, the key also has [guests](../guests-in-other-zones.md) outside it. A round already waited for all holders but one, and those now lie in two zones.
The neighbours do not change, so stored objects are found, and the first comparison after the upgrade copies them to their guests. A store also goes on after one whole zone has returned with empty disks.

**Cost.** A fourth or fifth copy of such keys: 3.5 on average for four stores in three zones, and none for six that take the zones in turn. While a zone with two stores is down, the store still waits.

**Tests.** `ZonesTest`, and `ChaosTest.everyHistoryIsLinearizableWhenKeysHaveGuests`.

**Tried since** by a tester, a model, on real processes. Four, five, six and seven stores of 0.6.0 were upgraded under load, and each lost two zones' disks in turn just after a store elsewhere had been dead. No read was wrong. Changing a zone and changing it back gave [loss-1120](loss-1120.md).
