# wrong-412: the same as wrong-432

**Found by** a second tester, a model, at the same time. [wrong-432](wrong-432.md) has the cause, the fix and the tests.
