# test-2790: two runs of one seed rarely had different traces

**Found by** a model, when `SimulationTest.aSeedReplays` failed once at seed 41, with equal counts. It never failed again.

**Cause.** Lucene gives each segment a random id, so its files' checksums differ from run to run. A snapshot's manifest holds them in CBOR, where one below 65,536 takes two bytes fewer,
and the simulated bucket takes time by the byte. Seed 41 has 346 checksums, so up to one run in 200 had such a manifest. Taking two bytes off one manifest gave the same symptom: equal counts, and another trace.
The failed run was not kept, so that this was its cause is inferred. No other was found, and 20 seeds matched event by event in two runs each.

**Fix.** The simulated bucket counts the bytes that a small checksum has saved (`ManifestPadding`). Every other run keeps its trace, and the product is unchanged.

**Cost.** The simulator decodes each manifest that is put.

**Test.** `ManifestPaddingTest`.
