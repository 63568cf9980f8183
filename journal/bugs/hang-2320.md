# hang-2320: a member that had moved waited for a leader, and nothing said why

**Mitigated** in 0.8.0: an operator still has to act. **Found by** a reviewer, a model, by reading, and shown by a tester, a model, on real processes.

**How it showed.** After a change of members, one got another `port` in its `node.yaml`. It joined, but never heard the leader. Health said that it waited for a majority, which was running. `can-stop` rightly did not count on it.

**Cause.** A member takes its own entry under `metadata` for its seat, and the leader calls that address. The manual asked only that the list name a current member.

**Fix.** A member that waits, and whose entry is not its address, says so in health. The manual says to change the entry. The seat does not follow by itself: the entry may be a second address of the same node, and members that all gave up their seats at one start would leave no voter.

**Cost.** With such a second address, health shows the hint during an election too.

**Test.** `MetadataRoleTest`.
