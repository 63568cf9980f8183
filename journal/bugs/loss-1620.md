# loss-1620: a writer that is cut off while the others restart can choose a field's type with a later write

**Open. No fix exists.** It is what [loss-1040](loss-1040.md) left. **Found by** a developer, a model, by reading. Shown in simulation, and not tried on real processes.

**How it shows.** Every metadata member and writer B restart. Writer A goes on taking writes, but neither A nor any source of clocks that kept running can be reached from them, and A's shards are not sealed yet.
B logs `{"size": "XL"}`, and A then logs `{"size": 42}`. If neither is applied meanwhile, the field becomes a number, and the earlier write is rejected, on record.

**Cause.** No node that B reaches remembers the time that orders writes, so B starts it again from the ceiling. A hears nothing of that.

**Why no fix exists.** Take a second history: A logged its write first, all nodes stopped, and B started with the date set back. B hears the same in both, and both leave the same bytes in the two logs, dates included. They need opposite orders.
So B would have to wait until every other shard is sealed, and one broken shard would stop all writes after a power loss.

**How narrow it is.** It ends when A gets the metadata's next state, or reads a source's clock, or loses its shards. Asking every node, and not only the writers and the five sources, would narrow it further.
That was not built: each writer of a new cluster would open a connection to every node.

**Test.** `FieldOrderTest.alsoIfEveryNodeThatRemembersTheOrderIsCutOffFromThoseThatRestart` is expected to fail.
