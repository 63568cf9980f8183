# hang-37: a writer that loses its appends keeps its shards while another backend is dead

**Fixed.** A tester's lead (a model's), shown in the simulator.

**How it showed.** The object log was dead, and all shards had fallen back to the brokers. One writer's appends were then lost while its knocks passed. Its shards stayed with it, and took no writes.

**Cause.** An heir had to be ready, and a writer that distrusts any backend is not.

**Fix.** A writer that waits for nothing else reports which backends it distrusts. It can be an heir if the takeover needs none of them.

**Test.** `AvailabilityTest.aWriterThatLosesItsAppendsLosesItsShardsWhileAnotherBackendIsDead`.

**Cost.** None known.
