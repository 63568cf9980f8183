# hang-670: consumers wait for a cut whose commit is in doubt

**Open.** **Found by** the developer of [hang-7](hang-7.md), a model. It is what remains of that bug's kind.

**How it shows.** The metadata fails within the commit of a switch, a fallback or a move to other servers. Writes and indexers go on, but the shard's consumers stop at the cut until the metadata returns.

**Cause.** A record names its segment and backend, and a takeover that beats the link keeps the bridged writes in the old ones.

**Why hang-7's fix does not carry over.** This was worked through on paper, and not built. A cut carries batches that the old segment already has without a note. Its link must stay refusable, since a restarted broker
keeps its doubts only for places that a chain names. And every takeover in mid-switch would need both backends, which is [hang-27](hang-27.md) again.

**Test.** `LinkInDoubtTest.aConsumerReadsPastASwitchInDoubt` is expected to fail.
