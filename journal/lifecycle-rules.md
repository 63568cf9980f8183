# Judging a bucket's lifecycle rules

Rules were judged by a list of what harms, so each new wording was a loss ([loss-1000](bugs/loss-1000.md), [hang-853](bugs/hang-853.md)). They are now judged by a list of what does not.

| Verdict | When | Data is put | History is drained | `lifecycle_checked` waives it |
|---|---|---|---|---|
| Harmless | No rules; or each spares the cluster's objects, or leaves them readable | Yes | No | |
| Harmful | A rule expires them, or moves them to a class that is known to be cold | No | Yes | No |
| Unclear | A rule has an unknown action, class or condition | No | Yes | Yes |
| Withheld | A final refusal, or an answer that is no configuration | No | No | Yes |
| Not yet read | No answer, or a passing error | No | No | After eight in a row ([hang-1150](bugs/hang-1150.md)) |

A harmless verdict stands for ten minutes without another answer, so that one stray error stops no write. A harmful one stands until it is replaced.

## Options

Only the last of each group was built.

| Option | Verdict |
|---|---|
| Add the names that the tester tried | The next provider is the next loss |
| Read the SDK's types, and doubt a rule with no action | A known action would hide an unknown one, and Google's harmless rules could not be told from the others |
| Parse the answer as it was sent | Taken. The SDK still signs and sends |
| Take 501 for "no rules" | A store may have rules in its own API only. The bundled store now answers as S3 does |
| Call unknown rules unfit, but go on writing | That is [loss-855](bugs/loss-855.md) again |
| Put no data, and let an operator answer for what nodes cannot see | Taken. Without that, keys that cannot be widened and Ceph's own class names would have no way in |

## What providers say

Amazon's, Alibaba's, Scaleway's and MinIO's manuals were read, and the reference of Google's client libraries. MinIO fetches from any tier by itself, so its `Server` header makes every class readable.
Alibaba's `Archive`, `ColdArchive` and `DeepColdArchive` need a restore, and its `IA` does not. R2 has tokens for objects alone, which presumably may not read rules.
`INTELLIGENT_TIERING` is cold only with archive tiers, for which nodes then ask. From memory, and not checked: Google reads every class at once, and Alibaba has `Not`. No page of OVH's or Ceph's was found, so their own class names are unclear.

A rule that a store applies without showing it in this API cannot be seen.
