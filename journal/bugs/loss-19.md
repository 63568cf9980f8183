# loss-19: bundled stores did not check their list of processes

**Fixed.** **Found by** a reading of the code that the testers' list of suspects names, and reproduced in simulation by a fixer (models). It was not run on real processes.

**How it showed.** A store started with a longer or shorter `object_stores` than its disk or its peers had. The list says where each key lives and how many disks make it durable, so by reading, it could then acknowledge a put on one disk,
or say "absent" of keys that it had never held. Only the start was reproduced.

**Cause.** Nothing recorded or compared the list.

**Fix.** The inventory's root records the node's place and the list's length once it has caught up, and a start with others is refused. Every standing has the length, and one that differs counts for nothing.
Addresses may still change.

**Test.** `ProcessListTest`; all five cases were seen to fail first.

**Cost.** The inventory has a new version.

**Left.** A disk of 0.3.0, or one whose root is lost, takes the list on which its peers agree.
That is [loss-937](loss-937.md).
