# Whose idempotency key it is

Tokens with the same indexes shared their keys, so an equal write of a second token was dropped with a 201 ([loss-1002](bugs/loss-1002.md)).
An equal request under another token is either a second writer's or a resend after a rotation. The node sees the same in both cases.

| Option | A second writer | A resend under a new name | |
|---|---|---|---|
| Share keys, as 0.6.0 did | Dropped | Right | The bug |
| **Scope by the token's name** | Right | Doubled | Taken. A token keeps its name when it is revoked and made again, as it must to keep its consumers |
| Share keys, and hash the name into the claim | 409 | 409 | Nothing is doubled or dropped, but any token can use up another's keys, and counters such as `receipt-1` collide |
| Scope by the secret | Right | Doubled, even under the same name | No rotation would be safe |

Only the first two were built.

## Claims from before the upgrade

They name no token. Up to 0.6.0 each release rebuilt its predecessors' claims and entries, in about 200 lines, so that a resend got its first items. That let any token join such a claim ([loss-857](bugs/loss-857.md)).
Now a request that meets one joins it only if no other token can have made it: no other that may write has its scope, and the history shows no revocation from five minutes before it.
Release 0.2.0 kept no history, so a token that it revoked in its last five minutes is missed, and the cluster's token can then join that one's claim.
Any other request is told that its outcome is unknown. The answer is a 500: after a 503 a client would resend until the key had expired, and then double the write.

New claims have another id than old ones, so a shard can say whether it remembers any old one. Once it says no, a gateway never asks it again.

| How to know when to stop looking | |
|---|---|
| **Ask the shard** | Taken: one trip for each shard in a gateway's life |
| Always look | One or two more calls for every keyed write, for good |
| Five minutes after the gateway's start | Keys age by the shard's running time, so an outage would let a resend double |
| Let the writer look, from the new claim's id | 128 bits cannot hold the new hash and both old ones |
