# One partition on real machines

**Question.** On one machine, every process shares one cache and sends through the loopback. Can three machines of eight cores each hold a copy of one partition at its full share of `storefront-peak.json`,
which is a 13th of the writes and all 15,000 searches a second? What does the network cost an indexer, a gateway and a writer? Only if that holds is the full size worth its 700 cores.
