# test-2: tests that may fail now and then

From the project's own records.

| Record | Result |
|---|---|
| `Rehearsal` and the benchmark's `Site` found ports free, and bound them later | **Fixed.** Both hold a `PortBlock`, as the tests did already. The rehearsal's ports were also among those that the system gives to its own nodes' outgoing connections. `PortBlockTest` |
| CI once failed in `roles/object-store` | Its log is gone, so the guessed cause, a port that was given twice, cannot be proved. No run of the suite has failed there since that was mended |
| Simulator seeds beyond the fixed ones can fail, such as 20177 | That seed failed only with clocks skewed five times as often, when [two wrong clocks outvoted the rest](../cluster-time.md). As the simulator stands, 20000 to 22999 passed at `4fbba076` |
| Cases of `LeadInTest` and `StallTest` depend on their draws of latency | The draws are seeded, so they fail after a change or never. The bounce behind one is in [hang-13](hang-13.md) |
