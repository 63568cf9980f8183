# Texts as tokens

**Problem.** In a cluster of two partitions under writes, sources were 34% of the search workers' time, and zstd alone 16%. A search of three partitions reads 30 texts of 1.7 KB, each at about 8 µs.
Each text has some 200 short matches in the dictionary, and zstd decodes three numbers and calls `memmove` for each. [A cache of texts](search-cost.md) had gained nothing, since few hits repeat.

Figures are µs for a text, and the share of its size that it keeps, on one busy core. The real texts are those of Amazon's ESCI products. Each dictionary learnt from 1 MiB of other texts.

| Option | Retail catalog: read; write; keeps | Real: read; write; keeps |
|---|---|---|
| zstd at level 3, on whole documents | 7.3; 28; 0.39 | 6.1; 18; 0.36 |
| Level 1 | 6.1; 21; 0.45 | 5.5; 15; 0.40 |
| Level 1, with matches of 7 bytes or more | 6.3; 20; 0.47 | 5.8; 17; 0.42 |
| Level -3 | 4.6; 15; 0.66 | 2.9; 9; 0.63 |
| Level 3 with a dictionary of 16 KiB | 6.7; 25; 0.41 | 6.3; 20; 0.39 |
| A prototype with 16,384 tokens of 8 bytes | 1.4 to 1.8; not timed quietly; 0.36 | 1.7 to 2.1; 0.41 to 0.43 |
| zstd at level 3, on texts alone, two passes | 7.5, 8.2; 25, 24; 0.40 | 6.5, 5.7; 18, 16; 0.40 |
| **4,096 tokens of 7 bytes,** in turn with those | 1.6, 2.8; 16, 15; 0.39 | 1.8, 2.0; 15, 15; **0.50** |

No setting of zstd was much quicker without being far larger. The tokens follow the idea of FSST, with codes of 12 bits. FSST itself, with 255 codes, was not tried.
More tokens keep a little less, but their table would be 70 KB in each small segment, and leave the processor's nearest cache.

**What it costs.** Real texts take a quarter more bytes, on the disk, in snapshots and between copies. So both kinds are trained, and zstd is kept where tokens would take over 1.3 times its bytes, as for texts that share long passages.
Whole segments of the real catalog grew by 6 and 9%. Training took 0.2 s more, when cold. A text over 16 KiB, or one unlike the samples, goes to zstd with no dictionary.

**Not built:** mapping the file, which by estimate would save 4 µs more of each source. A thread that waits for a mapped page holds up every pause of the collector, so a slow disk would stop the indexer's loop.
