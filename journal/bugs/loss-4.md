# loss-4: a backend was called empty while a drain copied into it

**Found by** the stress tester (a model).

**How it showed.** With `brokers` draining to `archive`, `drain archive` said at once that it held nothing. Turned off, it took the log along. `remove` of its last service was accepted too.

**Cause.** Neither order looked at the drains that aim at a backend.

**Fix.** Both are refused while one does. Three more ways to fill a backend after it was called empty were found by reading, and closed where they commit:

- A copy that was under way when its drain turned to another backend was still adopted. `AdoptCopy` now needs a drain from the segment's backend to the copy's.
- The guard of an unfinished switch could roll shards back to a drained backend. Such a backend cannot be drained until that switch ends.
- A link that was in flight could put a segment on a backend whose last service was leaving. The service now stays, by `LetGo`, until the backend is empty or has another.

[loss-3](loss-3.md) lists the other commands.

**Test.** `StaleGroundsTest`. Each of its tests fails with its check taken out.

**Cost.** Two drains in a chain must be ordered one after the other.

**Missed.** A tester then showed that a writer's late link could still land on a backend that had been drained or removed. That is [loss-13](loss-13.md).
