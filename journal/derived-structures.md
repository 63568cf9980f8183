# Structures that searches derive from segments

## The problem

Prototypes made searches several times cheaper with rows of facets, flat postings and summaries of nested fields. Each kept its structure in its own way: some were built when a segment opened, for fixed fields; some were written by the apply worker; none was counted or evicted, and most assumed one thread for a search.
The engine needed one way to have such a structure, for any mapping and any heap.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where it lives | A cache of its own with a share of the heap, or `SegmentCache` | The latter. A second share would have to be sized against postings and columns, and the cache already drops a value with its segment. One key may have half of it, since with more it would evict all else and then itself |
| When it is built | When a segment opens, after some number of uses, or once doing without has cost its price | The last, as for columns. It names no field, a rare search builds nothing, and a cache that is too small costs only a few times what none would |
| Who builds it | The search that finds it due, an idle search worker, or a thread of its own | A thread of its own, `search-builder`, at ordinary priority. A large segment takes from tens of milliseconds to seconds, and on full cores no worker is idle and a background thread hardly runs. A search builds a small one itself |
| Who keeps it in step with changing columns | The apply worker, as for `HotRanges`, or the searches that use it | The searches. Applying has one thread for each partition, and would pay for structures that nobody uses any more. A column notes its last changes in a ring, of one for every 16 documents. A structure that has missed some is built again |
| How an older view reads it | A version for each view, or the documents that changed since are read from the columns | The latter. The chain of revisions already lists them |

These were settled by argument, and the other options were not built. Refreshing costs a search of 860,000 products under the storefront's writes 2 to 3% of its samples.

## Traps

- A build reads columns with nothing put back, so a document that is changing may show values that nobody wrote, such as a term number past the end. It is refreshed before any view has that change, but the build must survive it.
- A field may begin to change while a structure of its built values is being made, and a pinned view still asks for that structure. So a build gets its columns fixed when it is found due.
- A build has no request to charge. Rows of facets add terms to a dictionary, which with long terms could have filled the heap after the dictionary had been given up. That was found by reading, and `TermDictionariesTest` holds it.
- A build reads files outside the guard of a search. So its failure is kept, and thrown in the next search that asks, which is treated as if it had met the damage itself.

`DerivedTest` failed when a structure was given to a pinned view with later values, and when missed changes were overlooked.

A tester, a model, ran one history of writes and searches on 0.6.0 and on this engine, as real processes, with up to 135,000 products in two or three partitions, and heaps from 256 MiB to 2 GiB. Heap counts showed every kind of structure in use.
Of 6,100 answers, only those of [wrong-1291](bugs/wrong-1291.md) differed. Damaged files during a build were only read about.
