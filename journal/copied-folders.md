# Telling a copied folder from the original

The stamp is gone since 0.8.0, where every start [waits for the bucket](bugs/loss-25.md#a-silent-archive) as a copied one did.

## The problem

A backup of a disk looks like that disk after a power loss ([loss-25](bugs/loss-25.md), [loss-20](bugs/loss-20.md)). Its bytes are equal, but a file system gives a copied file a new inode and birth time.
Moving a stopped cluster's folders is plain use, and must lose nothing.

## What a stamp sees

One run on a Linux ext file system, with a file that changes after the backup. `rsync` was not installed.

| Operation | Birth time | Inode |
|---|---|---|
| Restore: delete, then `cp -a` | New | **Reused** |
| Restore: `tar x` over the files | New | **Reused** |
| Restore: `mv` of a copy | New | New |
| Restore: `cp -a` over the files | **Same** | Same |
| Restore: the original, after a copy has run | **Same** | Same |
| Move: `cp -a` or `tar` | New | New |
| Move: `mv` on one volume | Same | Same |

A volume's snapshot keeps both, by its nature. So a stamp misses some restores, and cannot tell any of the others from a move. It is a reason to check, and no verdict.
The first plan recorded the inode too. It added nothing, and some network file systems change it at each mount.

## Options

| A copy would | Gains | Costs | Verdict |
|---|---|---|---|
| Not vouch for a shard's end, on a broker | loss-20 where two brokers' files were copied back and no witness answers | A moved cluster has three such brokers. Its shards would wait as with emptied disks, and only `recover --accept-loss` ends that: a gap, 410 for each consumer, and the end of named producers | Not built |
| Need an operator's word that it is a move | A question before each restore | A step for every move, upgrade test and new volume. Whoever restores a backup gives that word too | Not built |
| Make a takeover hear every witness | loss-20 where a witness is only away | A flag for each run of a broker, and a moved cluster with one dead node waits. That loss is now [reported](witnesses.md#a-witness-that-comes-late) | Not built |
| **Make the metadata wait for the bucket with no limit** | loss-25 where the bucket is away at the start, or refuses the backup's old keys | A moved cluster needs its bucket once, or `declare-lost` of the services that health names | Built |

## How it works

A member records the birth time of its lock file (`FolderStamp`). Nothing writes to that file, so the time is steady even where Java gives the last write's in its place.
There, a copy that keeps that time, as `cp -a` does, passes for the original; this was only read, not run.
A leader on a copy marks the `ArchiveDoubt`, and no node gives up on a marked one. The member stamps its folder anew only once the store has made a change, so a restart in between forgets nothing.
A missing or damaged stamp shows no copy, since a power loss in an outage of the bucket must not stop the brokers. So backups of 0.6.0 and earlier pass too.

**Tests.** `DataFolderTest.aFolderShowsAsACopyUntilItIsStampedAgain`, and `ColdStartTest.aBackupThatShowsAsACopyTakesNoWriteHoweverLateTheBucketAnswers` and `aClusterThatWasMovedNeedsItsBucketOnce`.
