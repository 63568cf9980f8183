# crash-analysis: a text could stop or stall every indexer

**Found by** a model that read the analysers' code, and then timed them on repeated characters.

**Cause.** A document is analysed after it is acknowledged, on every replica, and nothing caught what a filter threw. Only the number of words was bounded, and not the work.
Measured on 30,000 characters, with a cost that grows with the square of the length:

| Part | Text | Time |
|---|---|---|
| `classic` | `a-a-a-` | 0.7 s, so some 13 minutes for 1 MiB |
| `html_strip` | `<?<?<?` | 0.7 s |
| `standard` or `uax_url_email` with `max_token_length` 8,192 | `____` | 0.6 s, up to that length |

Lucene's `ngram` filter counts from the word's start for each gram, and `remove_duplicates` clears its largest table for each word.
Also, where a growing text was cut depended on the tokenizer's buffer, and so on the texts before it, which differ between replicas.

**Fix.** `GuardedAnalyzer` ends a text's words where a part throws, and never uses those parts again. `WorkMeter` counts steps against the text's length. `Rescans` charges the generated scanners beforehand. `Grams` is linear.

**Not chosen.** Rejecting the document would need analysis on the thread that applies prices. A time limit would differ between replicas.

**Tests.** `GuardedAnalyzerTest`.

**Left.** Only the log tells of such a text. A search's text is cut in the same way. Normalisers have the bound for each value, but not the one for a document.
