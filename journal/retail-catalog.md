# The retail catalog of `bench`

**Problem.** The first catalog has an eight-word title and filler that is neither indexed nor compressible, so it hides what text costs.
The retail catalog's distributions were given. Left open were the spelling of its words, how 85% stay in stock, and how an upsert repeats a text.

## Spelling

The aim was to compress, and cost Lucene, within 20% of a real catalog: 6,764 products of Amazon's ESCI sample, 1,651 bytes each without white space.
As many were generated at the sizes of a storefront (median 1,500, mean 1,786 bytes). Compression is the share of the bytes that is left, in blocks of 60 KB,
or one document at a time with a dictionary of 110 KB trained on 2,000 others. Lucene 10.6.0 wrote one segment with its standard analyser and no stored fields; ESCI's
bullet points counted as description. CPU is the thread's, the best of ten passes, on a machine with a load average near 90.

| Documents | LZ4 | Deflate | zstd | zstd, dictionary | Tokens each | Distinct terms | Index, bytes each | CPU, µs each |
|---|---|---|---|---|---|---|---|---|
| ESCI, shuffled | 0.58 | 0.39 | 0.40 | 0.36 | 206 | 51,000 | 577 | 60 to 68 |
| ESCI in its file's order | 0.46 | 0.31 | 0.32 | 0.38 | | | | |
| 8 syllables | 0.56 | 0.27 | 0.27 | 0.27 | 152 | 229,000 | 721 | |
| 16 syllables of three letters | 0.54 | 0.29 | 0.29 | 0.27 | 157 | 233,000 | 752 | |
| 16 syllables of two or three | 0.58 | 0.33 | 0.34 | 0.34 | 195 | 262,000 | 868 | 118 |
| **The same, and 2 hashed letters** | 0.65 | 0.38 | 0.39 | 0.39 | 157 | 234,000 | 777 | 96 |
| And 4 | 0.67 | 0.40 | 0.40 | 0.39 | 131 | 211,000 | 722 | 105 |
| And 6 | 0.67 | 0.41 | 0.40 | 0.38 | 113 | 194,000 | 688 | 88 |

**Compression is within 20%** of the shuffled sample: +11%, -2%, -1% and +8%. A run writes products in no order, so that is the fair row. Against the file's own order, blocks are 25 to 39% larger.

**The cost to Lucene is not:** 60% more CPU and 35% more bytes, or 48% and 24% for each byte of source. No spelling that was tried brought the CPU within 20%, not even words
of 13 letters. The likely cause is the vocabulary, which the definition fixes: over four times the distinct terms. The definition was kept, so the catalog
errs on the dear side for indexing. The sample is too small to tell whether the gap narrows in large segments.

## Stock and repeated text

A random walk of `add`s drifts away from any share in stock. A stock too large to run out would never change what a filter finds. So the stock goes round a ring of 100 levels,
of which 85 are above 0, and a uniform start stays uniform. That takes the product's level, and repeating a text takes its edition: four bytes a product together.

## Judging searches

A search during the load may be stale, and the replay keeps only the newest state. So such an answer is held only against its own search, and the replay judges a sample after the load.
The replay keeps no text: the sample is drawn first, and each document keeps a bit for each of its searches. The generators of a shared run each have only some shards, so they add up a checksum of their counts.

One search could poll for all the changed prices, as it does for new documents. It would stop at the first replica to have a change, and so each probe polls alone, with a fixed `preference`.

The tests were seen to fail with the sought words drawn from Z(20,000, 10), and with only a title's last word given to the replay. Without a `catalog`, 200,000 drawn writes have the same hash as in 0.2.0.
