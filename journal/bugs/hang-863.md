# hang-863: a get of one key waits for a dead bundled store

**Open.** **Found by** the fixer of [hang-25](hang-25.md), a model, in simulation.

**How it shows.** A store that was left out returns with an unacknowledged put over an older object, just as another store dies. Gets of that key fail until the dead one is back.

**Cause.** The dead store may have shown either object. hang-25 has three ways to answer, and why each can be wrong.

**Test.** `AbsenceTest.soDoesAGetOfThatKey` is expected to fail. The test before it requires today's refusal, so a fix has to change that one too. The rarer wait of a listing that hang-25 names has no test.
