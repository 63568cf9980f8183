# loss-2300: a rerun of an interrupted load skipped rows that a similar file had replaced

**Fixed** in 0.8.0. **Found by** a tester, a model, by reading the change for [loss-2120](loss-2120.md), and shown on real processes.

**How it showed.** Two nights' files differed in one price of five. Tuesday's was interrupted, Monday's was loaded whole, and Tuesday's was run again. It exited 0, and 8,861 products kept Monday's price.

**Cause.** The load started over only if most of a batch differed. Two catalogs of one shop seldom do.

**Fix.** `ReplacedRows` reads the last writes of up to 16 differing rows of each batch. A load's write has a scope, and a client's has none. One from a load is enough to start over, unless a later row of the same file explains it.
So is one that the log no longer has. The rule for most of a batch stays, for catalogs that come by `_bulk`.

**Cost.** A resumed load makes up to 16 reads of the log for each megabyte that it skips.

**Left.** It is a sample, so a few rows from another load can hide among very many that clients have changed. A load whose token lacks `read` gives its writes no scope, and counts as a client.

**Test.** `ResumedLoadTest.aLoadStartsOverIfAnotherHasReplacedOneRowButNotForItsOwnRepeatsOrAClientsWrite`.
