# The scenarios of overload, on four cores

Real processes and the generator shared four hyperthreads of a busy machine, so every wait is that of a starved host. Rates were cut to 25 or 30%, catalogs to 40,000 to 75,000 products, and the metadata to one member; the zone's run had 3% and three nodes of most roles.
Each row is one run, unless it says otherwise. Every run kept every promise.

| Scenario | Passed | Missed |
|---|---|---|
| `write-burst.json` | All: nothing paced, slowest write 119 ms | |
| `flood-switch.json`, beside a compiler | No query failed; worst shard 351 ms; feeds kept their rate | Queries' p99 was 3.9 times the usual, against 2 |
| `query-overload.json`, twice | Acknowledgements' p99 29 and 52 ms | Goodput 70 and 71% of the best; refusals' p99 225 and 237 ms. Once, the switch took 8 s |
| `zone-at-peak.json` | | Every check. One query could not connect to a gateway. Writes waited 11 s while the zone's JVMs started |
| `cold-indexer.json`, after [its fixes](waking-far-behind.md) | No query failed | Ready after 20 s with an empty disk, and 25 s after a pause, against 15 |

## Left open

- **A writer still leaves a sound store just after a switch.** In that overload's 8 s, one writer found that objects had "stopped answering" 2 s after the order, and returned 5.6 s later. Puts took 11 ms on average, and the services were on their first load. The likely cause is a stall of their cold path, with no earlier hiccup to earn an allowance. It was not traced, and has no test.
- The goodput is measured across that switch, and on cores that also generate and refuse 1,500 searches a second. How much of the loss is the window's is not known.
- In `cold-indexer.json` the probes' writes waited some seconds whenever a copy returned, and the tills' did not. That was not traced.
- A gateway needs four late turns to begin refusing. In the model of `ReadAdmissionTest`, where each turn reads all that has come, that took over a second of a steep overload.
