# The baseline

`a9b4404`, tagged `baseline`, is the first commit that does the whole main job. [Earlier measurements](earlier-measurements.md) has its runs of
the whole database and of the log on brokers, beside today's.

| Load | Result |
|---|---|
| The whole database at 100,000 writes/s | One run collapsed (37 s across the switch, on a contended host). The other kept up, with 405 ms across the switch, but failed five checks and took 40 GB. The generator ran late in both. No lower rate was tried |
| The log at 400,000 writes/s | Not held: p99 of 7.1, 27.6 and 7.0 s |
| The log at 200,000 writes/s | Held in one run: p50 3.9 ms, p99 10 ms, 3.8 cores. This is the highest rate that it was shown to hold |
