# Damage to a metadata member's file, and a wrong list of members

## Damage

Nothing read the file between starts, so it could rot for months, and one more lost disk then stopped the cluster. A bad last frame
counted as a torn write, and a file that was cut short as a shorter log.

| Option for telling damage from a tear | Why not, or why |
|---|---|
| A second fsync for each commit | Exact, and doubles the wait of every link |
| A file of its own with the durable length | Needs its own fsync, and must be replaced together with the log |
| **Two marks in the header, written in turn after each fsync** | Chosen (fdda6fb). The next fsync, or the scrub, makes a mark durable, and a power loss can tear only one. Each fsync now writes the header's page too; that was not measured |

Reporting more damage would have made more clusters wait for an operator. So a mark also says where the log ended, and a damaged member does not count as forgetful
if another's log reaches as far. Without the scrub, the marks or that rule, a case of `DamagedFileTest` fails.

## The list

A member whose list named only itself elected itself, beside the other two. The file now stores the list. Requiring a majority of the old *addresses*
would have been simplest, but would forbid moving a whole cluster with its disks, which worked. So a member also stores which seat it had.
A file of 0.2.0 has no list, and is held to the number of members that its state expects. Without the check, `GateTest.aMemberWithAWrongListDoesNotSplitTheStore` and `OldLogTest.anOldMemberOfThreeDoesNotStartAlone` fail.
