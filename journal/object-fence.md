# Object log: where the fence is checked

## The problem

A service that is paused or cut off may finish an upload after another one has listed its objects and ended its segments. It must
not confirm that upload. So it checks for a fence after every PUT, and that check is part of every write's wait.

## Options

| Where | Cost |
|---|---|
| Occupy the uploader's next key | Not built. Cleanup would undo it, and uploads overlap, so there is no one next key |
| A GET in the store | p50 134 ms, p99 242 ms, worst shard 251 ms |
| The metadata only | Not built. Writes would stop whenever the metadata store is down |
| **Both are stored; check the metadata, and the store if that takes over 20 ms** | p50 101 ms, p99 187 ms, worst shard 191 ms |

The figures are from `LatencyTest -Dtrials=40` with two services at 60 MB/s, and GETs of 25 ms (p50) and 120 ms (p99). For the
store's row the services were cut off from the metadata, so it is also what writes cost during such an outage.

## Why it is safe

The sealer lists only after both fences are stored. So finding either one absent proves that the listing had not begun. A takeover
needs both the metadata and the store in any case.

Fencing ends all of a service's segments, so a sealer turns to another service only after the holder has been silent for most
of a second, or the metadata calls it down. Cleanup never fences: it touches only dead and ended segments.

## The checks can fail

Each guard was removed in turn, and `FencingTest`, `CleanupTest` and 40 seeds of `RandomRunTest` were run.

| Removed | Caught by |
|---|---|
| The uploader's fence check | `FencingTest`, `RandomRunTest` |
| The fence in the store | `FencingTest` |
| The fence in the metadata | `FencingTest`, `RandomRunTest` |
| Listing only after both fences | `FencingTest` |
| The in-band seal | `FencingTest`, `RandomRunTest` |
| Deleting shared objects only after their pack is stored | Nothing, at first: a pack's PUT nearly always beat the next delete. `sharedObjectsStayUntilTheirPackIsStored` now catches it |

With every guard in place, seeds 0 to 2,999 of `RandomRunTest` passed.
