# loss-18: two nodes that started at once on different copies of a bucket both wrote

**Fixed.** **Found by** a reading of the code that the testers' list of suspects names, and reproduced in simulation by a fixer (models). 

**How it showed.** Both found the label, and both confirmed puts until the metadata had recorded a new one. From then on, what the loser had confirmed lay in a bucket that the cluster refuses.

**Cause.** Only a node that had proved its bucket answered `BucketSharers`, so neither got an answer.

**Fix.** A node answers once it has found the label, and says whether it is proved. With no proved answer, a starting node is refused by any that disagrees.

**Wrong guess.** Such a refusal at first stood until a proved node answered, so two nodes on the right bucket could have waited for each other for ever. It now ends when the stray node stops.

**A second guard.** A tester (a model) then lost writes on real processes, with slow GETs too, so that no answer came in time. A put was confirmed after 0.1 s even if the label's renewal was undecided.
Now that holds only if every other node that uses the bucket finds the new label. Otherwise the put waits for the renewal, so the loser has confirmed nothing.

**Test.** `CheckedBucketTest.twoNodesThatStartAtOnceOnDifferentCopiesDoNotBothWrite` and `twoNodesThatCannotCompareBucketsConfirmNothingBeforeOneHasWon`, each seen to fail first.

**Cost.** The node on the right bucket waits too, since nothing says which one that is. While another node of the bucket is down or silent, a run's first upload waits for one commit.

**Left.** Of nodes that cannot compare, the one on the copy may win. Nothing confirmed is lost then, if the copy is whole; otherwise see [loss-7](loss-7.md).
A copy that is not whole is [loss-858](loss-858.md).
