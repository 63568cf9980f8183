# hang-2005: one node that took no calls blocked every change of members

**Fixed** in 0.8.0. **Found by** a tester, a model, on real processes.

**How it showed.** A dead member kept its seat for good, while a coordinator sent heartbeats and took no calls. One cut link to the leader did the same.

**Cause.** The leader needed the notes of every witness that was up, and a ticket from the spare over its own link.

**Fix.** `NoteHandover` takes the notes of all that answer within a second, and needs the quorum of voters that a takeover needs. It runs again before a removed member is let go. A ticket may come through another member. `leaving-witness.pml` now has a silent node at each step, and shows that asking only the members would not do.

**Cost.** A silent node delays each step by a second or two. Tickets are relayed only from format 6.

**Test.** `SeatingTest.aChangeGoesOnBesideANodeThatTheLeaderDoesNotReach`.
