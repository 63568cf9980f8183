# hang-2010: a flood of queries was refused late, and less work got done

**Open in part;** the end says which. **Found by** a tester, a model, in `query-overload.json`, which failed six runs of six. [hang-2003](hang-2003.md) was one cause.

## Causes and fixes

| Cause | Fix |
|---|---|
| The Java client excused slow requests from its bound, so an overload opened connections without end | They still hold up no others, but count against the 1,024 |
| Every refusal was a request. Two of them for each answer took the generator's and the gateways' cores from the searches | The client refuses the excess itself (`ReadWindow`) |
| Thousands of reads pile up in the client before the first refusal. Served in order, they kept every answer late | Once the client refuses new reads, it drops those that have stood in its line for 100 ms |

The window has no limit until a read has been refused for want of time by every node that it went to. So whatever the cluster serves, bursts and slow spells too, meets no new rule.
A refusal then takes one place, and an answer gives a tenth, so the cluster still refuses one read for ten answers and never idles. While the window is full, a refused read goes to no second node.
It replaces the lifted bound, and in a lasting overload the budget of retries. That budget stays for clients with under 16 reads open, which get no window.

**Cost.** Until 10 s after an overload, a burst may be refused that the cluster could have served. **Other clients gain nothing:** their refusals all travel. Nothing in the nodes has changed.

## The generator measured wrongly

- **Its probes stood in the queries' line,** and were refused with them, so "20 s for a price" timed that line. In an overload they now search with a token and a client of their own. They still wait for the gateways and for cores.
- **It kept at most 2,000 queries open in `search-overload.json`,** and counted the rest as never refused. That made the load a closed loop, which the cluster did not see as a surge. It now allows 20,000, as in the other scenario. That is the harder load.
- **It reported deaths when it ran out of descriptors,** since Java then cannot read a process's state. A death now needs the process to be gone, or to be another.

## Measured

The scenario files as they are, with all nodes and the generator on 14 cores, and data in memory. The machine's other cores were overloaded, less so in the first run. A row is one run, and has the changes above it.

| `query-overload.json` | Best a second; its share in the overload (85%) | Refusals' p99 (100 ms) | Acknowledgements' p99 (100 ms) |
|---|---|---|---|
| Before | 6,860; 49% | Some never came | 105 |
| The bound, and a window | 5,600; 87% | 143 | 31 |
| No second node while it is full | 3,940; 81% | 234 | 49 |
| It lasts while it refuses, and grows twice as fast | 5,240; 88% | 61 | 24 |
| **A tight first limit, and the line is dropped** | 5,410; 90% | 51 | 21 |
| The same again | 5,700; 94% | 56 | 20 |
| The same, with other fixes of that day | 7,320; 91% | 73 | 18 |

| `search-overload.json` | Goodput (2,800) | Refusals' p99 (100 ms) | Text (1,000 ms) | A price's p99 (100 ms) |
|---|---|---|---|---|
| Before | 3,630 | Some never came | 1,144 | 1,553 |
| The third row above, with the probes' own token | 3,330 | Some never came | 611 | 230 |
| The fourth, with 20,000 open | 2,320 | Some never came | 948 | 345 |
| **The last** | 3,410 | 74 | 945 | **201** |
| The same, with other fixes of that day | 3,650 | 39 | 578 | **196** |

The best second varied with the host's other load. In one of the last runs, 280 new connections asked a writer for `/livez`, and the slowest took 0.09 s.

## What failed

- **A limit that ended 3 s after the cluster's last refusal.** A window that works prevents those, so it ended in mid-flood, and let all through at once.
- **A first limit of twice what was open.** With 12,000 piled up, it took as many refusals to come down. Goodput was nothing for five seconds.
- **Refusing reads once a node's line was as long as its bound.** It never acted in the flood that it was for, and would have acted after a stall.
- Finding a surge in the client, before any refusal, was not built. A cold start and a batch of calls look the same there.

## Open

- **A steep first overload still has two seconds with almost no goodput.** The queue forms in the gateways' sockets and in the client, and the first refusals come after about 2 s.
- **`search-overload.json`: a price takes 201 ms,** against 100. The probe's own search waits, since search workers fill every core, and the gateways' loops then wait for one. This has no test.
  With the search, merge and extra inverting threads moved to `SCHED_IDLE` by hand, prices took 49 ms and refusals 4, but goodput fell to 2,540, against 2,800. That is one run, and it is not kept: a busy neighbour could then starve searches.
- **`flood-switch.json`: queries' p99 rises nine times,** from 7 to about 65 ms, against twice. Its other checks pass. Three things each take more than the 7 ms that the check allows:
  waits for a core, since the flood fills nine tenths of them; the indexers' collector, which stopped them for 11 and 18% of the time, 15 ms at once, while a copy is hedged only after 25; and probably the 50 ms of backlog that pacing aims at, which gets wait behind.

| That flood with no switch: a second's p99 on average, ms | As shipped | Merges and extra inverting at `SCHED_IDLE`, from mid-run |
|---|---|---|
| G1 | 67 | 43 |
| ZGC | 66 | 43 |

**It was a wrong guess that the collector is the main cause.** Without its pauses and with the idle class, gets were as slow as any search. Text then took 1.2 s or more in place of 0.7, so neither is kept.

**Tests.** `TurnsTest.theBoundHoldsWhenTheOverloadedNodeIsSlow`, `ReadWindowTest`, `HttpApiTest.onlyAnExcessOfSearchesIsRefusedInTheClient`, `HttpApiTest.searchesThatStoodInLineAreNotSentOnceTheClusterRefuses` and `BenchNodeTest`.
`StragglersTest.shortPausesOfEveryReplicaLeaveSearchesWithinTwiceTheirUsualTime` is expected to fail.
