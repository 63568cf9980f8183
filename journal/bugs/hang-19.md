# hang-19: a write that met a change of layout waited out its timeout, and got 500

**Suspected** in the project's own records, and shown in the simulator by a fixer, a model. It was not run on real processes. P11, W2.

**How it showed.** A write was acknowledged, and its partition's replicas changed before they had said what it did. The write was applied, but its request waited 8 s, or 60 s with a key, and was told that the outcome is unknown.

**Cause.** `OutcomeFinder` chose the replicas once, and each retry asked the same ones.

**Fix.** A retry divides its writes anew if the layout has changed.

**The same mistake elsewhere.** The wait of deletions, new aliases and declarations for earlier writes failed with 503 at a change of layout, and now follows it too. Searches and gets already planned again.

**Test.** `JoiningTest.aQuestionOfOutcomesWhoseReplicaHasLeftGoesByTheNewLayout`.

**Cost.** None known.

**Left.** A copy that started from a snapshot past a write cannot know its outcome, unless the write had a key.
