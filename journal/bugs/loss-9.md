# loss-9: an alias took a name that had acknowledged writes

**Found by** the tester of suspects, a model. With the indexer paused, all 300 writes to a new name were rejected once an alias had taken it. So were most first writes that raced an alias.

**Cause.** A write creates its index only when it is applied. The gateway waited for that, but went on if the wait failed, and nothing kept new writes out between the wait and the commit.

**Fix.** A failed wait fails the request. Then the name is reserved in the metadata, writers turn its writes away, and the gateway waits again. The commit is guarded by the
reservation, so a timer may end one whose node has died. See [the manual](../../docs/internals/aliases.md).

**The same mistake elsewhere.** `PUT /INDEX` with `aliases` takes the same path. So does an alias that is removed between a request's first look and its commit. An action on an index that only
unapplied writes have made got a 404 when the wait failed, and now gets a 503. I first left `PUT /INDEX` alone, which became [wrong-21](wrong-21.md).

**Wrong first guesses.** That the fence and the tails were enough: a write that has its position and is not durable yet lies beyond the tail. A shard now answers the fence only when those are released.
And reserving anew after each lost commit, by which concurrent requests would keep spoiling each other's turn.

**Tests.** In `NameChangesTest`: `anAliasDoesNotTakeANameWhoseWritesNoIndexerHasRead`, `anAliasDoesNotTakeANameWhoseFirstWriteIsNotDurableYet` and `aFirstWriteThatRacesAnAliasIsFoundUnderItsName` fail without the fix.

**Cost,** not measured. A new alias takes one more commit, fence and wait, and makes each Java producer resend once more. It cannot be made while a shard has no writer, or its replicas are all 10 s behind.
If its node dies, writes to that name wait for about 11 s. Swaps of an alias that exists are unchanged. The metadata has a new kind of key.

**What the fix broke.** Of new aliases that were requested 100 at a time, a tester saw a sixth get 503. Each has to win the names' turn twice, which took eight times the commits; a gateway now queues its own (`NameTurns`).
That was half the cause. Every change of aliases overtook every other that had taken over 2 s, and now only one of the same alias does.
`NameChangesTest.aliasesThatAreMadeAtOnceDoNotSpoilEachOthersCommits`, `aSlowAliasIsStillMadeWhenAnotherAliasComesFirst`, and `LateRequestsTest.aLateOrderYieldsToOnesThatFindNoSuchAlias` for what must still be overtaken.
