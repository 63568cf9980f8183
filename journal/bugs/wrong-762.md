# wrong-762: a change of `search_analyzer` was acknowledged and ignored

**Fixed.** **Found by** a tester, a model, on real processes.

**Cause and fix.** [wrong-625](wrong-625.md)'s fix compared search analysers by what they do, which can change later. They are now compared by the names in effect, so the change is refused, as in 0.5.0.

**Test.** Requests at the end of `typing.txt`.
