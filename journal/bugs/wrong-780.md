# wrong-780: an outage aged deletions across a takeover

**Fixed,** by taking [wrong-672](wrong-672.md)'s fix out. **Found by** a tester, a model, on real processes.

**How it showed.** The backends were dead for 30 s, and the writers were then restarted. An older version brought back deleted documents after under 30 s of health. The judge had been changed with that fix, and missed it.

**Cause.** A writer reported dead backends and its own pauses as idle time.

**Test.** None but the tester's script, which was not run again.

**A lead,** by reading. Such an outage also counts if no takeover follows, although the manual leaves outages out of the 60 s.
