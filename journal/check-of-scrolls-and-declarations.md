# A check of scrolls, declarations and refreshes

A tester (a model) read the code, and tried the likeliest faults on real processes: two shards, and two replicas of each.

| Tried | Result |
|---|---|
| Any custom analyser | A 503. The indexer's answer had gained an optional field that the wire cannot carry. It now has a message of its own, which `SynonymsTest` covers |
| 11,000 generated analysers, on odd texts in two orders | [crash-21](bugs/crash-21.md), and no other failure |
| A template at the limits of its settings | [crash-20](bugs/crash-20.md) |
| A change of the mapping or the synonyms in mid-scroll | [wrong-65](bugs/wrong-65.md), [wrong-66](bugs/wrong-66.md) |
| A bulk of 18 MB, nearly all in `upsert` | A 413 below the limit, since its parts were measured without those. Fixed |
| Scrolls under updates, by `_doc`, fields, fuzzy scores and functions | Each hit once |
| The three writes by query over many pages, and with null or empty queries and sources | Right counts, or refused |
| Terms that are empty, hold a zero or have 32,766 bytes | Found |
| Floors of refreshes, with aliases and past 32 indexes (only read) | No fault |

## Tests that changed

| Test | Verdict |
|---|---|
| `ScrollTest`, sorted by `_doc` | Less strict: it took any order, and no hits. It checks the order of ids again |
| `Twins` | `matched_queries` may come in any order, and a suggestion's score has the tolerance of scores. Both are new answers, so it is as strict |
| `OddInput` | It has more kinds of search, so each older kind is drawn less often |
| `LateRequestsTest` | As strict for orders. Writes by query are exempt, as document writes are, so a late `_delete_by_query` is within [loss-1](bugs/loss-1.md) |
| `RequestsTest`, `ActionsTest`, `RoutingTest` | As strict: each refusal that became a feature gave way to another |
| `HttpApiTest` | As strict: the first version may be 1 or 2, but each read raises it, so a resend that read it again still fails |
| `HealthTest`, `PlansTest`, and the rest | As strict: new fields, set-up or signatures |

## Not tried

- Any other exception from one of Lucene's filters would still stop every indexer, since analysis follows the decision on a write.
- A time limit for one document's analysis, as with `html_strip` or a large pattern on 1 MiB.
- Scrolls over several groups of replicas, or across kills and changes of layout; `collapse`, and the new aggregations.
