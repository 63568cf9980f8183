# What a takeover costs

## The problem

At 400,000 writes a second, a killed writer once cost 3.8 s and a paused one 1.2 s (`d6d212e`). With seals held for 3 s, writers that were
cut off cost 7.7 s at full size.

The 3.8 s did not recur at `b1ee728`, in three runs on 32 idle cores: a kill cost 1.0 to 1.2 s, like a pause. In the old run the generator
had been late, so its figure was probably a stall of the whole machine. Our guesses, a slow drain and a cold restarted writer, were wrong.

Timestamps in a run on 6 busy cores gave these steps, for the median of 64 shards:

| Step | ms |
|---|---|
| Silence until the verdict | 700 |
| Seal and find the tail | 15 to 45 |
| Read the newest batch and its checkpoint | 25 to 70 |
| Replay up to 128 KiB, in small blocks scattered over a journal | 60 to 115 |
| Link | 20, and once 200 |

## Detection

| Option | Against it |
|---|---|
| A shorter limit on silence | A busy machine stalls a process for hundreds of milliseconds, and each wrong verdict adds load |
| The heartbeat's connection closing | Connections also break while both ends run |
| Clients report refused connections | It gives clients a say in the membership |
| After 150 ms of silence the leader calls the node, and two refusals mean death (`f27a7c7`, chosen) | A firewall that rejects looks the same. So a run that outlives its refusals is never again judged by them |

No load makes a listening port refuse, so this adds no wrong verdicts. It does nothing for a pause, or for a machine that has lost power.

A zone is a third of the nodes, so its loss met the rule that gives widespread silence 2.5 s. Silence of exactly one whole zone now gets
the usual 700 ms.

## Replay

A checkpoint now follows after at most 64 times its own size (`6a88c1b`). With 8 producers that is about 33 KiB, for 1.6% more bytes where it
was 0.4%. From about 40 producers on nothing changes.

## Held seals

Three things multiplied the delay (`347aaf5`). A seal was abandoned at its timeout, which had to grow first. Sealing and finding the tail
were two calls, though the second seals too, and the model always had them as one. And a writer made one commit at a time, so most links
waited for the first one to time out.

| Longest wait for a writer's shards, s | Before | After |
|---|---|---|
| `TakeoverTest`, seals held 3 s | 9.8 | Under 4.3 |
| `TakeoverTest`, links held 3 s | 5.1 | Under 4.3 |
| Real processes at 10,000 writes a second, both held, one run each on a busy machine | 15.1 | 7.5 |

The two delays that remain are in series, because the link carries the end that the seal finds. A new owner cannot bridge them as a cut
does: the old segment is sealed, and until the link commits a rival may still end it elsewhere.
