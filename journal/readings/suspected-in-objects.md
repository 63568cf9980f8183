# Suspected losses in buckets and the bundled store

Each was tried by a model, in simulation and with the order forced. None was run on real processes.

| Suspicion | Tried | Result |
|---|---|---|
| A damaged header reads as absent beside an old disk | A put on two disks, a flipped bit in one header, an old copy of the other disk, a power loss | Showed: [loss-17](../bugs/loss-17.md) |
| An earlier put of the same size and checksum is served | Two puts that end in their own CRC32C, a full third disk, and both files of the second lost | Showed: [wrong-23](../bugs/wrong-23.md) |
| Two nodes start on different copies of a bucket | Both at once, with the metadata taking no command | Both confirmed puts: [loss-18](../bugs/loss-18.md) |
| Bundled stores do not check their list | Starts with 1 of 3, 4 of 5 and 5 of 4 listed, at another place, and on an empty disk | Each started, or caught up: [loss-19](../bugs/loss-19.md) |
