# One partition on real machines

**Question.** On one machine, every process shares one cache and sends through the loopback. Can three machines of eight cores each hold a copy of one partition at its full share of `storefront-peak.json`,
which is a 13th of the writes and all 15,000 searches a second? What does the network cost an indexer, a gateway and a writer? Only if that holds is the full size worth its 700 cores.

**Method.** d5180292 on ten machines of eight cores (AMD EPYC), with TLS, through tunnels with a round trip of 2 ms. Three had an indexer each, five had 14 writers and the rest of the log, and two had generators.
Hosts stole up to 2.3 cores of a machine. The partition had 1.54 million products in 20 shards, and took 30,770 writes a second through a switch there and back. One run stepped the queries up, and every promise held.

| Queries a second | Query p99 of most seconds, ms | Cores of each indexer | Of which searching |
|---|---|---|---|
| 4,000 | 30 to 60 | 2.4 to 2.9 | 1.4 |
| 8,000 | 30 to 110 | 3.9 to 5.0 | 2.9 |
| 15,770, the full share | **Searches were refused** | About 6 | Not separated |

**Answer: no.** A search costs an indexer 1.1 ms, and its event loop 0.13 more, so three machines hold a little over half of the share within 100 ms.
This partition returns all 20 sources of each search, and at full size about 4. On the other hand it needs no survey, and its gateways merge nothing.

- Applying takes 0.36 cores of each copy, inverting 0.26 and merging 0.11. Writes no longer limit a partition.
- A gateway spends 0.47 ms on a query. The tunnels add 0.3 to 0.5 cores to an indexer's machine, and 1 to 1.4 to one with writers.
- The acknowledgements' p99 on brokers was 38 ms, against a limit of 25. The worst shard's p99 across its switch was 301 ms there and 182 back.
- The first two seconds refused searches at only 2,000 a second, and a price took 1.2 s to show.

**A failure of method.** A second run, at 11,830 queries a second, was to show whether four copies would do. The machines were given back before anyone saw that the generators' results had not been copied.
Only the hosts' records are left: 4.2 to 6.3 cores for each indexer, and no waits.
