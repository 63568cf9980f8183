# Scrolls and points in time

**The problem.** The scan, scroll and reindex helpers of OpenSearch's Python and JavaScript clients, and elasticdump, all need `?scroll`. Indexers kept nothing between
requests, and a view that is held keeps every later revision of the columns that change in place. Those count against the store's budget, so a slow export would have turned price changes into full indexing.

None of the options below was built twice; the losers were ruled out on paper.

| Question | Option | Verdict |
|---|---|---|
| What is held | The view itself | Grows with the feed for as long as the scroll lasts |
| | Nothing: `search_after` on the newest views | No snapshot. A document whose price changes is skipped or repeated |
| | **A detached view,** with one copy of each column that has changed | A fixed cost, but for replaced rows, which are counted each second |
| Where the cursor is | In the id | Any page could be repeated. But a script that keeps sending its first id, which works on OpenSearch, would loop for ever |
| | On the gateway | Fails behind a load balancer |
| | **On the first indexer that holds a view** | Two more round trips a page. The scroll needs that node anyway |
| What `_doc` is | The place in a segment | Differs between replicas, so `search_after` on it could skip |
| | The 32-bit hash that orders ties | A million documents have about a hundred pairs that share one, and `search_after` skips ties |
| | **That hash, and 21 more bits of the id and the index** | The same everywhere, and JavaScript can hold it |

The cursor moves last, once the page has been worded. It takes two steps, so that a lost answer neither skips a page nor ends the scroll ([wrong-400](bugs/wrong-400.md)).

Ids have since got the number of their page too ([wrong-2000](bugs/wrong-2000.md)).

**What it costs.** At first each page went through all the matches, so a whole scroll was quadratic. An order by place would cure only unsorted scrolls.
Now a pass finds eight times as many hits as the last, up to 131,072, and `HitsAhead` keeps them with the pin, at 12 bytes each. That works for every sort. Past that size the passes still grow with the index, but are some 130 times fewer for pages of 1,000.

One indexer's search alone, without sources, in pages of 1,000 by `_doc`, on a busy machine; three alternating runs, of which the first was cold:

| Hits | A pass for each page | With `HitsAhead` |
|---|---|---|
| 71,966 | 637, 219, 227 ms | 317, 110, 113 ms |
| 287,129 | 1,750, 1,416, 1,294 ms | 684, 632, 607 ms |

It has not been timed beside OpenSearch again; [Storefront search](storefront-search.md) has the earlier timings. A point in time still takes a pass for each page.
