# Ownership follows progress

## The problem

A writer that sent heartbeats kept its shards, though it reached no backend, or nobody could call it. Writes waited for as long as that lasted.

## Who decides, and on what

A move is a takeover, and needs the open segment's backend. So a wrong move off a dead backend is worse than none: only the old owner could have cut. The evidence must
tell a bad link from a bad backend, and must be fresh for the heir too.

| Option | Against it |
|---|---|
| The stuck writer asks its peers, and assigns its shards | It may reach no peer, and cannot know that nobody can call it |
| The coordinator | A partition may cut it off as well |
| Real appends as the heir's proof | A writer with no shards has no segment id to try with. Constant PUTs cost money. And in a brownout one passes by luck |
| A flag in the member's row | A commit for each change, and nothing needs it to last |
| Writers knock at the servers and report the silence; the leader knocks at writers and compares (chosen) | A link that passes knocks and drops appends is caught only by the 3 s rule |

Two first rules were wrong. After an outage for all, the first writer to write again took the shards of those still reconnecting, so an heir must now have been in contact for 5 s.
And on a starved machine, a writer lost its 256 shards just after the start. We took that for slow first connections, which now get 2.5 s.

The liveness check also failed when only the producer was cut from a writer. Letting clients vote on owners would give one bad client a say over all. A detour through another writer moves nothing.

## Slow backends

[Before](fallback.md), only 2 s without any progress counted. Now a block that waits 550 ms does, unless the backend says that it is queued: leaving an overloaded backend sends its backlog twice.

At first a probe within 450 ms counted toward the return. In a brownout of 8 times, shards came back within a minute in 2 of 6 runs. A fixed lower limit would keep shards off a store that is always slow. So the
limit became five usual waits, at least 550 ms, and a probe must take under half of it. In a real run on a starved machine, usual waits were 300 to 400 ms, and a brownout then cost 2.2 s. That
showed how soon the limit left its floor: from a usual wait of 110 ms. It now grows only from 183 ms on.

## Figures

The longest wait in mid-switch, in ms: the worst of 30 simulated runs in each direction, with a store as slow as S3.

| Fault | To objects | To brokers |
|---|---|---|
| A writer reaches no backend | 650 | 621 |
| Nobody can call a writer | 592 | 493 |
| A frozen writer | 541 | 491 |
| Every broker frozen | 415 | 577 |
| Every object-log service frozen | 549 | 178 |
| A store 8 times slower, with 10% errors | 603 | 131 |
| A zone cut off, of 40 runs; with the leader in it | 922; 924 | 1,074; 1,155 |

A zone takes a writer and its service together, and the takeover waited for the verdict on the service: 1,344 ms at worst until that came as early as the writer's.

An hour in which every process is paused for up to 250 ms, about once a second, moved no shard. Nor did 200 s of real processes at a load of 80 to 120 on 32 cores, apart from the injected faults. At a load near 190, one writer lost 46 shards.

`StallTest` fails with any of these taken out: the handover, the detour, the rule for slow backends, the growth of its limit, and the balancer's pace and its test of fitness.
It does not fail without the patience for a writer's first contact with a backend.
