# hang-496: one null ended a named producer

**Found by** a tester, a model, by reading.

**How it showed.** After an `append` with a null write or a null id had thrown, every later one was refused: "a named producer sends one request at a time".

**Cause.** `NamedProducer` took its turn first, and gave it back only after a `Failure`.

**Fix.** Whatever the checks throw gives the turn back.

**Test.** `NamedProducersTest.aCallWithANullLeavesTheProducerFreeForTheNext`.

**Cost.** None.
