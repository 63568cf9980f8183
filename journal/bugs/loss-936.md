# loss-936: a resend of a made-up producer that 0.3.0 dropped gets 400

**Open.** It is what [loss-16](loss-16.md) left. **Found by** a model, by reading. Shown on the table alone, and not tried on real processes.

**How it shows.** 0.2.0 logged a request under a made-up id that is dated over ten years ahead. The cluster then ran 0.3.0, and the client resends the request now. It gets 400, which says that nothing is logged. Sent anew, its writes are doubled.

**Cause.** 0.3.0 dropped such ids and left no trace, so the resend looks like a new request.

**No fix was built.** The two cannot be told apart. Both could get 410, but then every client with a bad id would be told that its writes may be logged, where the manual promises 400.

**Test.** `ProducerTableTest.aResendOfAMadeUpProducerThatWasDroppedWithoutATraceIsNotCalledUnlogged` is expected to fail. It makes an empty checkpoint in the layout of 0.3.0; that release did not write it.
