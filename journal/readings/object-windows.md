# Reading: windows, relays and the shared mechanisms

Read line by line: the object log's scan, catalog, watermark, windows, compaction, reads and relayed seals; `RelayedReader` and `TailRelay`; `PeerHealth`, `Hedge`
and `ServiceHealth`; `CompactCodec`.

## Found and mended

Each test failed before its mend.

| Fault | Mend | Test |
|---|---|---|
| **A lost write.** An heir whose GET of a listed object failed raised the watermark far past it, without its runs. With no directory, a later sealer whose listing lacked the key gave a tail of 0 for 1. It is older than windows | The watermark stays within reach of an unread object while the incarnation has an open segment | `LateListingTest` |
| Windows and packs paused for as long as appends queued. Nothing else shrinks the catalog, so a long overload would fill the heap | They go on once the catalog has its share | `WindowTest` |
| A relay with an old view polls a deposed writer, which says that nothing is new. Its peers believed it without limit | After 5 s of quiet they ask the writer | `RelayedReaderTest` |
| Nested lists in a malformed compact message each reserved room for all of it: 5 MB filled 2 GB | A list reserves 1,024 places at most | `CompactCodecTest` |

## Deleting from open segments

I found no way for it to lose a write. The model now has windows: 185,900 states and no violation, and one without either guard (naming before deleting, and reading the watermark after the scan).
The other searches that use objects have the same number of states as before. `WindowTest` forces a deletion during a seal's scan, and a standby that lacks the newest window. The second fails if a sealer ignores the
watermark's spans. The first does not, since the scan also starts again when the watermark's sequence rises. `RandomRunTest` passed 1,500 seeds.

Only messages are `@Compact`; nothing stored is.

## Tests judged

| Test | Verdict |
|---|---|
| `PlacementTest`, `RandomRunTest` | Stricter |
| `CostTest`, `FencingTest`, `AlertsTest` | As strict: new fields, a shared helper, a new figure |
| `EndpointSelectorTest` | It had lost the case of silence. `SilentEndpointTest` now has it, through the real client, and fails if silence is never suspected |
| `OverloadTest`, waits compared and not fixed | Sound: the longest wait is 492 ms before the overload, and 534 and 598 ms five seconds after it |
| `BrokerOverloadTest`, 10 s for 5 | Sound for lasting goodput, but its "best" of 7.0 MB/s is low: longer steps give 7.5. Against that, twice the load gives 93 to 100%, and two brokers give 88 to 95% once the backlog is through. The test's 10 s give 84% |

When a broker died with the writers' backlog full (2.4 s of work), nothing was confirmed for 3 s. The trial's writers give up the old segment at once and send all of it again, which real ones
need not do. I did not measure real ones.

New, and seen to fail without their guards: brokers drop stale reads (`ReadsTest`), and compaction waits while appends queue (`WindowTest`).

## Left

- The new rule for the watermark saw linked segments only. A [later reading](failover.md) closed that.
- Runs in windows do not say when they were first sent. So an unreadable shared object holds up the seal of each segment that lies wholly in windows, where a later shared object used to rule it out.
- Goodput after the catalog has filled is not measured.
