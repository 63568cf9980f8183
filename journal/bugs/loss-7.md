# loss-7: a copy of the bucket passed for the bucket

**Found by** the operator's tester and the tester of the object log (models).

**How it showed.** After the runbook's move, an added service wrote to the old bucket while health was green. A service with one endpoint at another store confirmed what it put there.
`up --bucket` on an existing folder said nothing.

**Cause.** The label is copied with the keys, it was looked for at any one endpoint, and nothing compared what two nodes see.

**Fix,** in `CheckedBucket`, so for indexers too:

- Each run stores a new label, and records it beside its first upload, which waits for that, or after 0.1 s for the other nodes' word ([loss-18](loss-18.md)). Every copy from before that run is then a wrong bucket.
- No call takes an endpoint that has not shown the label, and an object just put through another (`ProvedEndpoints`).
- A run starts only if a node that already uses the bucket sees an object that it has just put (`BucketSharers`). So a node on a live copy cannot displace those on the bucket.
- `up` warns of a `--bucket` that it does not use, as it does of other options.

**Wrong guesses.** Recording the label at each start would lock the real bucket out after one start on a stale copy that wrote nothing. Putting it before the first upload added a
GET, a PUT and a GET to a switch's first write, and `LeadInTest` failed. It is now stored at the start, and only a GET of it and the commit run beside the upload. I first left that GET out, and a tester showed that a bucket which was mended or restored
under an idle service was then locked out. The upload at first waited for the commit without limit, and a tester showed that slow metadata then held writes for up to 7 s.
After the mend that tester's case passed twice, and once had one write wait 0.84 s, which was not traced.

**Test.** Eight tests in `CheckedBucketTest`, of which five fail without the fix and three guard against my own mistakes; `EndpointSelectorTest`; `EndToEndTest` for `up`.

**Cost.** A start takes one more PUT and GET, and up to 0.5 s more with a silent endpoint or 1 s with silent peers. Each run leaves 8 bytes in the bucket.
A backup from before the last restart is refused until the operator stores the label, as the runbook says. Not measured on real processes.

**Left.** While the metadata is slow or down, the label is renewed late, and the bucket that a move left behind is refused only by nodes that run. A copy that was made while nodes ran is accepted if no node on the real bucket answers. Open segments are then guarded as in [loss-8](loss-8.md), and reads of what it lacks fail.
An endpoint that is turned to another store while a node runs gets calls for up to 10 s. A store that takes no PUT is proved by its label alone.
The accepted copy is [loss-858](loss-858.md). `move-bucket` now fences the bucket that it leaves (`BucketMoveTest.aWriterAndItsServiceThatHearNothingOfTheMoveAcknowledgeNothingInTheOldBucket`). A turned endpoint acts as a bucket that loses what it confirmed, as in [loss-8](loss-8.md).
