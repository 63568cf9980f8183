# hang-1335: the metadata waits for an operator if most of a new list restarts before it has stored anything

**Fixed.** **Found by** a tester, a model, on real processes.

**How it shows.** A lone member grows to three. Both new ones are killed between giving their tickets and storing the new group's first state, which takes some milliseconds. Once they are back, health says that their disks `are empty or damaged`, and the metadata has no majority.
Nothing was lost, and `declare-lost` of one of them ended the wait in 3 s. By the code, replacing two of three in one step is open to the same.

**Cause.** A spare stores nothing, so its disk looks like one that was wiped after it had voted. The gate rightly does not pass with most disks empty.

**Fix.** A spare stores an empty file named after its ticket before it gives it, and deletes it before it first votes. An empty disk with a ticket of the present seating does not count as forgetful.
It still goes through the gate, since it may be an old disk from that moment, which is then no worse than any other old disk. `seating.pml` is unchanged: its gate never relied on empty disks being known.

A mark without the ticket would not do: a wiped member starts as a spare, and could store it too.

**Test.** `SeatingTest.bothNewMembersMayRestartAsTheyGetTheirSeats`. It failed before. `twoNewMembersThatHaveVotedAndLostTheirFilesAreWaitedFor` holds the other side. On real processes a tester, a model, killed both as the first began to store its state. In three runs of three the cluster was green again by itself.
