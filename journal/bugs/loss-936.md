# loss-936: a resend of a made-up producer that 0.3.0 dropped gets 400

It is what [loss-16](loss-16.md) left. **Found by** a model, by reading. First shown on the table alone.

**How it shows.** 0.2.0 logged a request under a made-up id that is dated over ten years ahead. The cluster then ran 0.3.0, and the client resends the request now. It gets 400, which says that nothing is logged. Sent anew, its writes are doubled.

**Cause.** 0.3.0 dropped such ids and left no trace, so the resend looks like a new request.

**Fix.** The two cannot be told apart, so both get 410, which says that the request may be logged. That was first rejected, since every client with a bad id would then lose its 400.
But a shard can tell whether it is old enough: its `Timeline` starts at 0 only if 0.5.0 or a later release logged its first write. Younger shards keep the 400.

**Cost.** In a shard that 0.4.0 or an earlier release wrote to, an id that is dated over ten years ahead gets 410 for good. Either answer asks for a new producer. The format is unchanged.

**Test.** `ProducerTableTest.aResendOfAMadeUpProducerThatWasDroppedWithoutATraceIsNotCalledUnlogged` makes an empty checkpoint in the layout of 0.3.0; that release did not write it.

**Tried again** by a tester, a model, on real processes. 0.2.0 logged such a request, and 0.3.0 dropped its id and answered 400. This release answered 410, also after a switch and after its writer's restart.
