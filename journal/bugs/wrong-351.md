# wrong-351: a limited token is sent the names of foreign indexes

**Found by** a tester, which is a model.

**How it shows.** A Java producer asks for the aliases, with a token that is limited to indexes. Each alias that it may learn of comes with its former indexes, also those outside the token's limit. It learns their names and whether they exist, and can neither read nor write them.

**Cause.** `Aliases.Lookup.shownTo` filters the aliases, but not their `former` lists.

**Fix.** It leaves out the former indexes that the token may not use.

**A wrong guess** kept this open at first: that a resend across a swap needs those names. Only `Delivery` works out earlier layouts, and it runs on nodes and for named producers, which such a token cannot use.
A Java producer's `Dispatcher` asks only about indexes that its writes are under way to, and a writer takes none of that token to a foreign index.

**Test.** `TenantsTest.aProducerLearnsNoForeignIndexThatItsAliasOnceHad`.

**Cost.** None.
