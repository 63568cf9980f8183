# The store lists what it holds

At `b3f4009` a restarted store dropped an object that both other holders lacked below their horizons. When the object's file had vanished on those two, that
deleted the last copy. One unreadable sector stopped a store at each start. One copy that could not be made, for damage or for lack of room, failed
every catch-up, so a full store never came back to be emptied. Each was reproduced on real processes or in the simulated store.

## Telling a lost file from a delete

| Option | For | Against |
|---|---|---|
| Never drop | Trivial | An old disk brings deleted objects back |
| Keep tombstones for ever | Exact | Grows with history |
| A digest of the keys beside the horizon | A few bytes | Says that something is missing, but not what. A key whose files all vanish would read as absent |
| **Make the inventory complete, and write it with the horizon** | Names the missing object. One witness is then enough | The root is up to 4,096 lines, rewritten once a second under load |

These were compared on paper. The cost of the root was not measured. If both other holders have lost part of their inventories, nothing records the delete,
and the object of an old disk is kept: garbage is the lesser harm.

## A copy that cannot be made

A catch-up could skip it, but the node would then say "absent". It now keeps the entry without a file. Such a hollow copy must not be a vote for
durability, or a full store would acknowledge a resent PUT that is on one disk. So pages say which entries are hollow: a listing counts them, and a GET or a PUT does not.
A copy becomes hollow only when there is no room, or when every holder has answered. After a mere timeout, an unacknowledged object whose only disk was then lost would be listed for ever.

An unacknowledged PUT whose only copy is damaged stays listed and unreadable. Nothing tells it from an acknowledged one whose second disk was lost.

## Room

Cleanup needs a snapshot, and the log had used the room. The log's uploads now stop a tenth early. The tenth is a guess: a first snapshot that is larger
still does not fit. An outside bucket with a quota has no such headroom.

## What went wrong on the way

- Deletes on a full store failed in `FullStoreTest`. I blamed the inventory for taking the tombstones' room, and gave it a limit of its own. The test still
  failed: files are deleted in batches 50 ms apart, and single deletes outran that. A tombstone that finds no room now has the batch run first.
- Seed 27 of `ChaosTest` ended with sound files under other files' names. A start now renames them. Reading that code showed that a rescued file's new name was
  derived from its old one, so a second rescue could have deleted it. The name is now random.
- Seeds 1053 and 1826 ended with two empty disks. My two guesses were real gaps, and are closed, but were not the cause: a node looked whole before it had recorded its
  catch-up, and a lost root in an empty bucket looked like an empty disk. The test had removed a disk's only file, which is the loss of the disk.
- 9 of 5,000 seeds then failed at `14d2e40`. In those that I traced, the test had destroyed every node's inventory, and so every record of a delete, or had most likely counted a file
  that awaited deletion as a sound copy. The test now does neither. One trace also showed a deleted object's file outliving its tombstone, so a start now drops
  an unlisted file below its own horizon. After both changes 4,500 seeds passed, 3,939 of them with a lost disk.

## Guards taken out

| Taken out | Tests that failed |
|---|---|
| A missing file stays in the index | Four, among them `theLastCopyIsKeptWhenItsFileVanishesOnTheOtherTwo` |
| Piecing, the headroom, the spare file and the report of silent peers, together | Seven, with at least one for each |
| Hollow copies and the rescue of misplaced files, together | Five, among them `aFullStoreCanStillDeleteAfterARestart` and `theOnlyCopyIsFoundUnderAnotherName` |
| The mark on hollow copies, the drop of left-over files, the refusal of `Impose` and unreadable sectors as damage, together | Five, with at least one for each |

## Left as it was

- The S3 client still knows which processes hold a key. Without that, a store of more than three pays a further hop on most requests.
