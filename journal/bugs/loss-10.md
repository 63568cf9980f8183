# loss-10: an indexer deleted its sound files after a passing error

**Found by** the testers of suspects and records, which are models. With a damaged snapshot and a trimmed log, a few seconds of `EMFILE` in a German locale, or of `EIO`, cost the last copy.

**Cause.** Two failed openings counted as proof of damage, unless the message had certain English words. The download then deleted every file that the snapshot lacked before it read any object.

**Fix.** No error counts as proof. The files stay until a replacement is known to be sound, and are tried again every 5 s until then.

| Source | Before the files go |
|---|---|
| A snapshot, or a peer's checkpoint | It is staged beside them (`StagingFolder`), and has opened |
| A snapshot, on a disk with no room for both | It has been read through |
| The log, also for the files of 0.2.0 | It has been read through. Before, only its first record was |

**Elsewhere.** `Borrowing` deleted each file that it could not read. The same words decided whether a failed download marked the snapshot as damaged, and what health said; both now go by the kind of error.
`Seeding` still clears its folder first: the parents of a partition that is being built have its documents.

**Wrong guess.** Sorting errors into damage and the rest. A bad sector looks like a passing error and must be mended too.

**Tests.** `RecoveryTest.passingErrorsDoNotCostTheLastCopy` and the three `norDoThey…`.

**Cost.** A rebuild needs disk for both copies, or reads the snapshot twice. A replay over old files reads the log twice, and waits for a writer of each shard. Not measured.
