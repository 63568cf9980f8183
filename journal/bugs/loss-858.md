# loss-858: a copy of the bucket that was made while nodes ran can take the real one's place

**Fixed** in 0.7.0, and from level 6 for any copy at another address. It is what [loss-7](loss-7.md) left. **Found by** a model, by reading. A tester, a model, showed the sleeper on real processes.

**How it showed.** You copy the bucket while nodes run, and start services on the copy. Either the copy lacks writes, and the real bucket is refused from then on. Or a writer and its service sleep meanwhile, wake while the metadata is silent, and acknowledge a write in the bucket that was left.

**Cause.** The label changes only once in a run, so the copy has it. And a service that does not hear from the metadata looks for its fence in its own bucket, while the sealer put it in the copy.

**Fix.** After data, a node stores a numbered mark and records it (`BucketMarks`). A run confirms no data and renews no label without the latest one. A label that an operator stored by hand waives that.
After a pause of 2 s, a node confirms nothing until its metadata is current, or every other user of the bucket finds what it has just put (`Awakening`). A fence that the node knows of counts, whatever its bucket says.

**Cost.** While data is put, each node makes one PUT and one commit a second, and a listing and a delete for every 16, for which no write waits. A run's first put makes one more GET, beside its own. A service that has slept takes no writes while the metadata and another service are both silent, or the metadata alone if it is the only one.

**Wrong guesses.** Marks do nothing for the sleeper, whose copy is whole. Asking peers for the fence is not enough either: a write is lost once the copy is made, fenced or not. One mark a second missed a write that came just after a roll, so up to ten may come in a row. Marks were at first deleted by number, so that recovered metadata found neither its own nor, in a late listing, a later one.

## A copy at another address

Two cases were left. A copy that lacks only what came after the last recorded mark passed, if every service was killed before the next one. And a writer and its service that were cut off went on in the old bucket.

**Fix.** Services record the bucket's addresses (`BucketAddresses`). A run at none of them is refused, unless a service with a proved bucket sees what it has just put, or an operator stores the file that health names.
The bundled store counts as one address. `move-bucket` and `recover` name the bucket themselves, so they void the record. It starts empty, so a roll from 0.7.0 records what is in use.

**Cost.** One commit for each new address. An operator who changes all endpoints during a full stop, or of a lone service, or who copies the bucket by hand, has one more step, and the log on objects waits for it.
Indexers record nothing: a snapshot that their copy lacks was confirmed to no client.

| Not built | Why |
|---|---|
| Take a copy once every earlier service has restarted or is lost | That ends the second case, and not the first |
| Let the service fence and compare the old bucket | It is `move-bucket` a second time, with credentials that may not be the old store's |

## Left

Both cases remain for a copy that takes the bucket's own address, as when a name or a proxy is turned to it.

**No rule at the nodes can tell that from a restart.** A service that starts beside a silent one sees the same address, label and mark on either bucket. To refuse the copy it would have to refuse the real bucket too, and wait for an operator whenever one service is down, or all have been killed under load. That is a cost for one ordinary fault.
A mark before each confirmation would end the first case. It was tried, as a label: writes then need the metadata, and three tests of `CheckedBucketTest` failed, such as `twoOnOneBucketDoNotWaitForAbsentMetadata`. An audit at each start would refuse a bucket that has merely lost an object.
Open segments are guarded as in [loss-8](loss-8.md). `move-bucket` has no such gap, since it fences the old bucket.

**Tests.** `LiveCopyTest`. `norDoesOneThatLacksOnlyTheLastSecondOfALoad` and `norDoesOneThatWasCutOff`, whose copies have the bucket's address, are expected to fail.

**Tried again.** A tester, a model, ran the sleepers' case three times, and it passed. Under load on a mock, a slow, late-listing and full store, `move-bucket` and `recover` lost none of 465 writes. A pause of an idle service showed [hang-1151](hang-1151.md).
