# hang-20: aliases that had often moved together could never move together again

**Suspected** in the project's own records, and shown in the simulator by a fixer, a model. A1.

**How it showed.** 500 aliases were swapped between two indexes with long names, in one request each time. After about 30 swaps every further one was refused as too large, as deleting their index would be.

**Cause.** A swap stores each alias's last 100 indexes anew, and a command may have 4 MiB.

**Fix.** The pasts share half of a command, and one that is over its share loses its oldest entries. It is marked as incomplete, as it is after 100 swaps, and now stays so.

**Test.** `NameChangesTest.manyAliasesWithLongPastsStillMoveTogether`.

**Cost.** Such an alias remembers fewer swaps. An older resend gets 409 and is never doubled, and each `_append` through it asks every shard.

**Left.** Some tens of thousands of aliases still do not fit one command. They have to be moved or removed in several requests.
