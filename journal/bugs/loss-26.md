# loss-26: the upgrade from 0.2.0 dropped documents that only one replica had

**Fixed as far as the files can tell.**

**Found by** the tester of records, a model, as a suspicion; its fixer reproduced it on real processes: two replicas had 47 documents between them, and 46 after the upgrade. With the fix, the same script kept 48 of 48.

**How it showed.** Two replicas of 0.2.0 had each skipped another acknowledged write, and the log was cleaned up. After the upgrade both had one replica's documents, and the other's were gone.

**Cause.** One replica's files won whole: the first to upload, or the one with more documents.

**Fix.** A replica whose lineage differs opens the snapshot beside its own files, and adds each document that the snapshot lacks, or has in an earlier state, or after the same last write with a lower version, which a tester found missing. If there are any, it uploads the result, and the others do the same with that.
Each round only adds, so it ends. The rule that compared counts is gone.

**Wrong guess.** That its upload would simply come. Each of the usual uploader's snapshots started its wait again, which with a short retention never ended.

**Test.** `UpgradeTest.whatOnlyOneReplicaHadIsKept`, in the indexer's module, with two and three replicas, idle and under writes.

**Cost.** At the upgrade, each replica but one reads all its documents once, and has two stores open meanwhile. Not measured.

**Left.** A conditional delete that held on one replica, and failed on another that had skipped the write which it named, is undone. The files are the same as if the first had skipped the document's creation,
and the log is gone, so no rule is right for both; this one keeps the data. `aDeleteThatHeldOnOnlyOneReplicaStaysDone` is expected to fail.
Two replicas that skipped different changes of one document cannot be joined without the log: the later state stays. A document that is changed in part between the snapshot and the comparison, which is seconds, is not taken over.

**On record.** `GET /_log/doubts` lists each document in which two copies differed. That takes a second scan, of the snapshot, since the replica that deleted a document may be the one that compares.
The second scan is left out between related files: under a stream of deletes every round would find something, and never end. A document that is deleted and written again during the comparison may be listed needlessly.
Test: `aDocumentThatOnlyOneReplicaHadIsInDoubtUntilItIsDeleted`.

**Held.** Such a document is not served until the operator accepts the list: see [loss-15](loss-15.md#held-until-the-operator-accepts). Until the replicas have compared their files, each answers from its own, as under 0.2.0.
