# loss-12: one oversized entry got other requests a 400, with parts of them logged

**Found by** the tester of guards, a model. An `_append` through a short alias of a long name, or a Java call with ids outside ASCII, passed the sender's check and failed the writer's.

**Cause.** Senders counted characters, and before resolving aliases. The writer refused the whole message, which held other producers' entries. `Appended.all` passed `INVALID` on beside acks.

**Fix.**

- Requests are measured in bytes. Each shard's part is measured again with its aliases resolved (`WriteRules.checkEntry`), by the gateway and the Java producer, before any part is sent.
- The writer answers a message's sound entries, and only then fails the call for the unsound one (`Reply.reject`).
- A 400 or 413 is given only if no part is logged or in doubt. Otherwise it is a 503, or a 409 if a swap made the rest too large.

**The same mistake elsewhere.** An id that is dated ahead could be refused by one shard and taken by another, and got a 400 too. `Delivery` now hears every shard out.

**Wrong guess.** A new verdict for an unsound entry. Java clients of 0.3.0 would have failed to decode it, and stopped.

**Tests.** `UnsoundEntriesTest`, and `EntryTest.aRequestIsMeasuredInBytesAndNotInLetters`.

**Cost.** Each id is encoded once more at the sender; not measured alone. A request of under 16 MiB in letters and over it in bytes is now refused, as the manual always said.
