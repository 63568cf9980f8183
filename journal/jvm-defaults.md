# The JVMs' defaults: collector, compilers and warm-up

**Problem.** In [a quarter of the storefront](storefront-quarter.md), every kind of query was slow while cores were idle on average, and the optimising compiler still took 2.3 cores a minute in.

**How we knew.** `bench --seconds` and sampling profiles of all 25 processes, on 16 cores of a machine whose other 16 were busy. At 25,000 writes and 625 queries a second the cluster took 13.2 cores, and at twice that 15.6. So most of the CPU did not grow with the load.
No node's loop was over a quarter busy. In the second after a switch, the compilers took about 7 cores, and the threads of a request waited behind them at each hop. Four fifths of the compiling was of methods not compiled before.

## The collector

On these virtual machines a random read of 2 GB costs 620 to 650 ns on pages of 4 KiB, and 315 on huge ones. ZGC's heap is shared memory, which Linux by default gives no huge pages. The first touch of a page costs 1 to 2.4 s a GB, and once took 91 ms.

One copy of a partition (`PartitionBench`, 625,000 products), side by side on four cores each, one run:

| µs | ZGC | Generational Shenandoah | G1 |
|---|---|---|---|
| Apply a write | 15.7 | 12.5 | 10.9 |
| A search | 670 | 555 | 518 |
| Invert a text | 85 | 82 | 75 |

## The compilers

Less inlining, and no traps for branches that have not been seen, make compiling cheaper and spare the recompiling at a switch. With the strictest values tried (`InlineSmallCode=500`, `FreqInlineSize=50`, `MaxInlineLevel=5`) the copy's steps cost 17 to 40% more, so indexers get milder ones.
With the quick compiler alone, writers' loops took 1.69 cores in place of 1.25.

## The warm-up

Its four seconds played 27 rounds on an indexer, so almost no code of a search reached the optimising compiler, and writers had none. A round takes a fifth of the time once its code is hot. So the warm-up now goes on after the node is ready, until searches come.
