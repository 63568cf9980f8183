# hang-2480: `roll --force` waited in vain for an only copy

**Fixed.** **Found by** a tester (a model), while rolling a cluster from 0.7.0, which has it too.

**How it showed.** `roll --force writer-1 indexer-1` restarted the writer, waited ten minutes, and failed with "indexer-1 cannot stop", although that is what `--force` is for. The cluster was green meanwhile. It came in two tries of three, and also when another node was paused for 8 s.

**Cause.** It asked only once whether waiting could help. If any node was away at that instant, it then waited until the indexer was not needed, which an only copy never is.

**Fix.** It judges each verdict anew, and goes on once the node can stop or no node is away.

**Test.** `StopVerdictsTest`. On real processes with the paused node, 0.7.0's command failed and this one passed.

**Cost.** None. While another node stays away it waits, as before.
