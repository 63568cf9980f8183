# wrong-780: an outage aged deletions across a takeover

**Fixed,** by taking [wrong-672](wrong-672.md)'s first fix out. **Found by** a tester, a model, on real processes.

**How it showed.** The backends were dead for 30 s, and the writers were then restarted. An older version brought back deleted documents after under 30 s of health. The judge had been changed with that fix, and missed it.

**Cause.** A writer reported dead backends and its own pauses as idle time.

**Test.** `DeletionAgeTest.deadBackendsDoNotAgeIt`, with the writers restarted. It was written after the removal, and has not been run against the faulty code. Nor was the tester's script run again.

Such an outage also counted if no takeover followed: [wrong-850](wrong-850.md).
