# wrong-1650: the demo claimed a round trip that it had not made

**Fixed. Found by** a model, in the last check of 0.7.0, on eight cores that four other clusters shared.

**How it showed.** The order to switch to objects was still unanswered 11 s later, when the order back was due. That was stored first, so the earlier one was rightly refused, and no shard ever moved.
The demo ended with "The log went there and back under load".

**Cause.** That line depended only on the promises, and an order that a later one replaces breaks none.

**Fix.** It is printed only if both switches finished. Otherwise the demo says that the first had not. Its exit status still tells only whether the promises were kept.

**Test.** `DemoTest`, of the wording alone.
