# hang-640: one rotten spare pack stops a recovered cluster, and `--accept-loss` cannot free it

**Open.** **Found by** a tester, a model, on real processes.

**How it shows.** A bit flips in a spare pack that is not its segment's last, and that no snapshot covers. Then every disk is lost.
After `recover --accept-loss`, writes and searches get 503. Another run changes nothing.

**Cause.** The rebuild reads only the last pack, and takes the whole segment. Neither an indexer nor a takeover can pass the block, and all writes wait for the indexers.
No `Shortfall` is recorded, so the next `recover` knows of no loss.

**Tests.** `RottenPacksTest.aLostBlockThatTheIndexersNeedBecomesAGap` and `aLostBlockThatTheTakeoverNeedsBecomesAGap`, both expected to fail. They require that the sound writes after the block are kept.

**A rejected draft,** never run, ended the segment before the block. That gives up every sound write in the rest of the segment.
A fix needs a gap inside a segment, which a chain cannot express, and a producer table that is rebuilt across it.

**Fixed in part.** The second `recover` printed "Every acknowledged write is kept", although it reads no log. It now says that no loss is known, and that the log has not been read.
