# hang-1335: the metadata waits for an operator if most of a new list restarts before it has stored anything

**Open.** **Found by** a tester, a model, on real processes.

**How it shows.** A lone member grows to three. Both new ones are killed between giving their tickets and storing the new group's first state, which takes some milliseconds. Once they are back, health says that their disks `are empty or damaged`, and the metadata has no majority.
Nothing was lost, and `declare-lost` of one of them ended the wait in 3 s. By the code, replacing two of three in one step is open to the same.

**Cause.** A spare stores nothing, so its disk looks like one that was wiped after it had voted. The gate rightly does not pass with most disks empty.

**A fix** would have a spare store a mark before it gives a ticket, so that it counts as a member with an earlier list does. That changes what the gate trusts, so `seating.pml` comes first.

**Test.** `SeatingTest.bothNewMembersMayRestartAsTheyGetTheirSeats`. With one restart it passes.
