# hang-1002: changing the metadata members stopped them all, and failed writes

**Fixed** in 0.7.0. **Found by** a model that played a retailer's operator through a year's tasks.

**How it showed.** The manual's steps restarted all members together, here for 14 s. A write with a new field got 500 after 8 s, and the `remove` that followed timed out.

**Cause.** The list of members was in each member's configuration, and could change only at the gate.

**Fix.** The list is in the metadata, and follows `add` and `remove`: see [the journal](../changing-members.md).

**Test.** `MemberChangeTest` replaces all three members of a real cluster while a feed brings new fields. `SeatingTest` and the seeds from 1,500,000,000 on add faults.
