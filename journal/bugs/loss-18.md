# loss-18: two nodes that started at once on different copies of a bucket both wrote

**Fixed.** **Found by** a reading of the code that the testers' list of suspects names, and reproduced in simulation by a fixer (models). It was not run on real processes.

**How it showed.** Both found the label, and both confirmed puts until the metadata had recorded a new one. From then on, what the loser had confirmed lay in a bucket that the cluster refuses.

**Cause.** Only a node that had proved its bucket answered `BucketSharers`, so neither got an answer.

**Fix.** A node answers once it has found the label, and says whether it is proved. With no proved answer, a starting node is refused by any that disagrees.

**Wrong guess.** Such a refusal at first stood until a proved node answered, so two nodes on the right bucket could have waited for each other for ever. It now ends when the stray node stops.

**Test.** `CheckedBucketTest.twoNodesThatStartAtOnceOnDifferentCopiesDoNotBothWrite`, seen to fail first.

**Cost.** The node on the right bucket waits too, since nothing says which one that is.

**Left.** Nodes that cannot reach each other cannot compare. The label then lets one win, as in [loss-7](loss-7.md).
