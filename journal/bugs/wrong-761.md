# wrong-761: synonyms could not be changed on a live index

**Fixed.** **Found by** a tester, a model, on real processes.

**Cause and fix.** [wrong-625](wrong-625.md)'s fix added search analysers to the list that a change of settings must keep. They are out of it again.

**Test.** `SynonymsTest`, which had not been run.
