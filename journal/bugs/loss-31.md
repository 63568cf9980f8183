# loss-31: a service that slept through a bucket's move confirmed uploads in the old bucket

**Suspected by** a tester of the operator's tools, who saw such a service refused only after 0.1 s. **Reproduced** by a fixer (both models), on `CheckedBucket` and not on real processes.

**How it showed.** A node was paused, and not stopped, while the others moved to a copy of the bucket and renewed the label. Its next put of data to the old bucket succeeded.

**Cause.** It looked for the recorded label only every 10 s, and with each listing.

**Fix.** A put of data is confirmed only if the recorded label is one that the node has found or stored. Otherwise it looks first. A service that was fenced must join again before it takes writes, so it knows the new label by then.

**Test.** `CheckedBucketTest.aNodeThatSleptThroughAMoveConfirmsNothingInTheBucketThatWasLeft`, seen to fail first.

**Cost.** One GET, on each node's next upload after another has renewed the label.

**What that left.** The node must have heard of the new label. Until a moved node has stored data there is none, and a service that wakes together with its writer may ask the old bucket for its fence before the metadata answers.
This came from reading, and was never seen on real processes.

**Second fix.** [`move-bucket`](../bucket-move.md) fences every incarnation in the old bucket before it copies anything. A copy made by other means still needs every node to be stopped.

**Its test.** `BucketMoveTest.aWriterAndItsServiceThatHearNothingOfTheMoveAcknowledgeNothingInTheOldBucket`.
