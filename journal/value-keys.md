# The table of keys

**Problem.** Nearly 80 kinds of row lie in the metadata's map of bytes, each under a text that only its own class knew. Two lists spelled some of them again: those that a promotion drops, and those that answers rest on.
The pinned formats held the rows' types but not their keys, so a renamed key would have passed every test but the rolling upgrade, and that only if it used the key.

| Option | Verdict |
|---|---|
| **One enum of the texts, with the two lists as traits** | Built, as `ValueKey`. `FormatsTest` pins the texts, and every seed of the simulator ends by checking that its keys are declared |
| A key that carries its type and codec | Not built. Many of the types belong to modules that the metadata's own must not know, several rows are handwritten bytes, and about 230 places read the map. So nothing stops a class from decoding another's row |

**A module for old data was not built either.** The readers of 0.1.0 and 0.2.0 use their packages' private parts, and about 35 branches of live commands replay 0.2.0's log. Moving those means a frozen copy of the commands, which would be more code than it removes.
The old rules of applying did get names: `FIFTH_RULES` became five constants that say what changed.
