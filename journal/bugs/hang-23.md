# hang-23: `up` failed on a node that was removed over HTTP

**Found by** a tester (a model), as a lead. The fix of [hang-11](hang-11.md) caused it.

**How it showed.** Only the command `remove` took a node off a local cluster's list. After a removal over HTTP, `up` started the node, which stopped with its reason, and `up` exited 1, each time.

**Fix.** `up` takes a node that stops for that reason off the list, and goes on.

**Wrong guess.** The reason need not be the last line of its log.

**Test.** `EndToEndTest.nodesAndBackendsComeAndGoUnderLoad` removes a writer over HTTP before its restart.

**Cost.** None.
