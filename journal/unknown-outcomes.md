# A 500 for a write that may still land

**Problem.** With the brokers frozen for 2.5 s, one `index()` of a stock client made two documents: we answered 503 after 1.8 s, the client resent, and both landed.

What the installed clients do by default, from their sources:

| Client | Resends after | Own timeout |
|---|---|---|
| opensearch-py 2.5 | 502, 503, 504 | 10 s |
| opensearch-js 3.9 | 502, 503, 504; its bulk helper also items with 429 | 30 s |

The other official clients were not checked.

| Option | Why not |
|---|---|
| Take a hash of the body for a key | Two equal orders are two orders |
| Cancel the write, and then answer 503 | An entry that has a position cannot be taken back, and a frozen writer cannot promise anything |
| 500 for everything that was sent | A client would not resend after plain overload, where that is safe |
| **Hold for 8 s; then 429 or 503 if every copy was turned away before it had a position, and otherwise 500** | Chosen |

The wait for a replica, and for `refresh`, ends at the same 8 s. It used to last 60 s, after which the answer was a 503 for a write that was
known to be durable, and the clients' own timeouts came first anyway. A bulk load whose replicas lag by more than 8 s now needs `timeout`.

`ActionsTest` fails if the status is a 503 again, and `DoubtTest` if a later refusal is taken to cover an earlier copy.
