# hang-696: a slow writer's answers to a change of names were all dropped

**Fixed.** **Found by** `AliasDifferentialTest` at a load of over 100: one deletion of 1,800 requests got 503, since "asking a writer timed out".

**Cause.** Each question to a writer was given up after 500 ms and sent again. So a writer that always took longer was never heard. That run was not traced, and a writer that stood still for 10 s would give the same message.

**Fix.** A question stays open for 2 s, and its answer counts in a later round, as those of named producers already did.

**Test.** `SlowWriterOrdersTest`. There is no cost but the open calls.
