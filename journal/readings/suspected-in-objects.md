# Suspicions about buckets and the bundled store

## Losses

Each was tried by a model, in simulation and with the order forced. None was run on real processes.

| Suspicion | Tried | Result |
|---|---|---|
| A damaged header reads as absent beside an old disk | A put on two disks, a flipped bit in one header, an old copy of the other disk, a power loss | Showed: [loss-17](../bugs/loss-17.md) |
| An earlier put of the same size and checksum is served | Two puts that end in their own CRC32C, a full third disk, and both files of the second lost | Showed: [wrong-23](../bugs/wrong-23.md) |
| Two nodes start on different copies of a bucket | Both at once, with the metadata taking no command | Both confirmed puts: [loss-18](../bugs/loss-18.md) |
| Bundled stores do not check their list | Starts with 1 of 3, 4 of 5 and 5 of 4 listed, at another place, and on an empty disk | Each started, or caught up: [loss-19](../bugs/loss-19.md) |

## Waits and memory

A model tried these too. Real processes ran on four shared cores, once each.

| Suspicion | Tried | Result |
|---|---|---|
| A GET that trickles holds a takeover | Real processes: a byte a second for the GETs of its first 5 s | Showed: [hang-24](../bugs/hang-24.md). Closed for the minute watched before the fix, and for 14 s after |
| The script of [loss-18](../bugs/loss-18.md) fails because of the product | Real processes: four moves with slow GETs, where each bucket won twice | The script was wrong. Health names both services for a while, and it then took the new bucket for the winner. All 7,135 acknowledged writes were in the bucket that had the label |
| A lone entry fails listings | Simulation: a new key and an old one, on a store that returns, hangs, or returns as another dies | Showed for an old key: [hang-25](../bugs/hang-25.md) |
| A run's first upload waits for the metadata | Simulation: a first write, and a switch, each with the other service dead | Showed for the switch: [hang-30](../bugs/hang-30.md) |
| Five stores | Real processes, under writes: each killed, wiped or paused in turn, then two away, then all | Writes went on with one away, and the bucket had every one |
| Compaction reads outside its share | Read again | No longer: ranges take turns in a share of their own ([crash-7](../bugs/crash-7.md)). Reading packs back takes as much again as a round's packs |
| A service stays down after its three stores restart, one wiped and one with emptied bookkeeping | Real processes, beside a build on the same cores: six rounds, in random orders | Did not show. Each time health turned green and the shards returned. The one sighting is unexplained |
| A slow store is left and rejoined again and again | Real processes, with a stand-in for S3: two minutes each at median PUTs of 0.13, 0.17, 0.2, 0.24, 0.4 and 0.8 s | Did not show. Shards left at most once, came back only at 0.17 s, and no write waited over 0.6 s |
| Memory grows in a long outage of the metadata, or with a store down | The two cases on real processes | Both passed |
