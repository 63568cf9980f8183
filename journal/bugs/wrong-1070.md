# wrong-1070: four differences that are bugs of OpenSearch

**Found by** random searches beside OpenSearch 3.5. Their requests were not kept, so a model sought each again from its description. shardlog keeps its answers, and the manual lists them.

| Difference | What OpenSearch does |
|---|---|
| An empty `term` with `case_insensitive` | It finds no empty keyword, although it does without that option. An empty `wildcard` finds none either |
| A falling nested sort | With `"track_total_hits": false`, its first three hits can differ from the first three of its own whole list. The whole lists of both servers were equal in all 80 sorts tried, and shardlog's first hits always agreed with them |
| `min` on an unmapped field | A `terms` that is ordered by it has no buckets, and counts no other documents. Alone, or without that order, both servers agree |
| An empty keyword's highlight | It gives `<em></em>` for `["", "a"]`, nothing for `""` or `["a", ""]`, and the tags twice for a `range` |

One fault was shardlog's: `no_match_size` gave an empty fragment for a blank value. It now gives none, which `OddOptionsTest` checks.
