# loss-29: a broker whose folder was emptied under it passed for one that had lost nothing

**Fixed.** A tester's lead (a model's), shown in the simulator.

**How it showed.** Two brokers had a shard's acknowledged writes. The folder of one was emptied while it ran, and it died within a second. The other's disk was lost.
The writes had no copy, so the shard should have waited. The takeover ended the segment before them, unless an indexer, a writer or a consumer had seen them.

**Cause.** A start took the disk for an empty one only if it had neither a list of receipts nor a block. A running broker undid that in two ways:

- Under load it began a new data file before it next wrote a list.
- It made a list's file before it wrote to it, and an empty list says that nothing was lost.

**Fix.** Logs of receipts with no list beside them count as an emptied disk, whatever blocks it has. A list that is missing is made whole, by a rename.

**Wrong guess.** That a broker which starts on an empty disk, and is killed at once, forgets that. It does not, at any step of its start (`anEmptyDiskStillCountsAsEmptyWhereverItsFirstRunIsCutShort`).

**Tests.** `BrokerDamageTest.anEmptiedFolderWithANewFileButNoReceiptsYetIsNotTakenForASoundOne` and `anEmptiedFolderIsNotTakenForSoundIfItsBrokerDiesAsItRewritesItsReceipts`.

**Cost.** A broker lists its folder once a second while it takes appends. One that has lost both lists and nothing else counts as a failed disk, so a takeover waits if a second holder's disk has failed too.
