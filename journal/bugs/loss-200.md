# loss-200: a later mapping undid acknowledged writes at every replay

**Fixed** in 0.6.0. **Found by** a tester of the operator's tools, a model. Generated histories and reading found the other forms.

**How it showed.** `{"variants.sku": null}` was acknowledged, and `variants` was then declared `nested`. After `restore`, `reindex` or a new indexer disk, 50 of 100 documents were gone and 50 were old, with exit 0 and green health.

**Cause.** A replay judges a write by the newest mapping. That is sound only if no later mapping changes a verdict, which holds when a write waits for the fields of all its values. These writes did not:

| Write | Its verdict changed once | From rules 5 on |
|---|---|---|
| A dotted name with only nulls or empty arrays, which make no field | An object on its way was `nested`, by a request or a template | It is taken under every mapping |
| A `set` that overwrites its own value, `{"size.eu": 40, "size": null}` | `size` got a type that 40 does not fit. Another document was enough | It waits for the fields of the value that it overwrites |
| A decimal beyond a double, which was refused | Its field was a date whose pattern reads it | It is refused there too |

A fourth form was in the declarations. They looked for `nested`, `completion` and `search_as_you_type` in the request's JSON, and overlooked them at or below a field named `type`. The next such field then turned the checks on for the first as well.
They now ask the parsed fields, and an index with an overlooked field takes no more of its kind.

**What 0.5.0 logged** is judged by `EarlierVerdicts`: a write of the first two forms is taken if some past version of the mapping took it. [The options](../verdicts-and-later-mappings.md) has why.

**Cost.** [loss-251](loss-251.md): a write that 0.5.0 refused for this reason can be taken by a replay. An old record that is refused in one of these forms is checked up to 14 more times. Copies that have lost writes are not mended by the upgrade; the changelog has the steps.

**Wrong guesses.** Looking at the value before refusing the name seemed enough, but would have applied every such write that 0.5.0 had refused, also in indexes that were nested from their start.
The first `EarlierVerdicts` gave past mappings their present types, so a refusal turned into a write once a dynamic number was widened. Reading found that; the generated histories had not.
The first `EqualCopiesTest` passed without the fix, since its documents mapped every name before a declaration could. Its histories now begin with documents that have no values.

**Tests.** `LaterMappingTest` has each form. `MappingHistoriesTest` replays generated histories by old and new mappings. `EqualCopiesTest` does so in a simulated cluster, and compares the live index with a rebuilt replica, a restore, a reindex, an export and a mirror.
