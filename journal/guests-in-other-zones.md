# Zones in the bundled store

More than three stores placed keys without regard to zones ([loss-1005](bugs/loss-1005.md)). Stored objects had to stay where reads look for them. Only the last option was built; the others were reasoned through.

| Option | Result |
|---|---|
| Keep the three holders, and wait for two zones | A key on (a, a, c) takes no write while its one store in c is dead, and one on (a, a, a) never does |
| Place keys in three zones, in new stores | Leaves every existing store as it was. A changed zone would hide objects, so zones would be fixed for life |
| Move keys to a new placement | Needs a phase on which all processes agree before old copies go, and the store has no consensus |
| **Keep the three, and add guests** | Chosen. The quorum rule stays, there is no setting, and comparisons do the migration |

**Why zones may be learned, and may change.** All holders but one always include two of the three neighbours. So a write and a read meet whatever each takes the guests to be.

**The trap.** A holder that lacks a key below its horizon testifies that it was deleted, and a new guest lacks them all. So the inventory records the placement under which its horizon was reached, and a guest testifies only under that one.
A horizon that rises under another placement [voids that record](bugs/loss-1120.md).
The same record says when two empty disks of one zone can have held no last copy.

**Disk.** With (a, b, c, a), the stores in b and c hold every key under any placement in three zones. So guests add nothing to the fullest disk.
