# hang-2010: a flood of queries is refused late, and less work gets done

**Open. Found by** a tester, a model, in `query-overload.json`, which failed six runs of six. It has not been run since [hang-2003](hang-2003.md) was fixed, which was one cause.

**Cause,** of the rest. The Java client's `Turns.excuse` lifts its bound on requests when the node is slow.

**Test.** `TurnsTest.theBoundHoldsWhenTheOverloadedNodeIsSlow` is expected to fail.
