# Columns that change in place

**Problem.** A price must be searchable within 50 ms of its ack, and a search must see one instant. The prototypes kept a few whole copies of
each column in rotation, at 0.7 ns a document read.

| Option | Verdict |
|---|---|
| Whole copies in rotation | Not built. Each slow search pins a copy: 20 MB a column at 2.5 million products, for each lane. With a cap on copies, slow searches stop publishing. A point in time would hold one for minutes |
| Pages copied on write | Lost in the prototypes: up to 1 GB/s of garbage |
| **One copy, and a chain of old values** (db2a497d) | Chosen. The prototypes' undo ring lost because it checked each document (2.6 ns). Checked once for a batch of 512, it is one volatile read |

A write of the retail mix (a price, a date and a keyword, or a stock count) costs 0.8 to 1.1 µs in the columns, publishing included, with a view for each 250.
The machine was busy.

My first sketch read a batch again if a view had been published meanwhile. A view that is held for minutes takes longer to catch up than views take to come, so it
would never have finished. The reader now reads once and patches, and keeps its patches in sizes that halve.

**Keywords.** The plan was one dictionary for each field, which only grows, with its numbers in the columns. Then sorting has no order, the first change of a unique
keyword fills the dictionary on the writer's thread, and nothing is ever forgotten. So columns hold each segment's own ordinals, plus the terms that changes add.
The dictionary is only a cache for facets. Mapping to it is 14% of a faceted search.

**No points.** A change would spoil them, and every merge would pay for them. A rare number is found by an index that is built in memory on demand, together with the
documents that have changed. A range alone on a field where 37% have changed reads the whole column: 3 ms, where points took 0.2 to 0.8.

**Left.** The first change of a field loads its column on the writer's thread: about 100 ms for 2.5 million documents. Later segments load theirs beforehand.

With the patching taken out, three tests of `LiveColumnsTest` and all of `GeneratedSearchTest` fail.
