# hang-24: a GET that trickled held a takeover

**Fixed.** **Found by** a reading of the fix of [hang-6](hang-6.md), and reproduced by a fixer (models).

**How it showed.** A store sent a byte a second for the GETs of a takeover's first moments. The shards stayed closed, although another attempt would have been answered at once.

**Cause.** Since hang-6, one byte in 10 s kept a GET alive for 20 minutes, and all of an incarnation's seals share one scan.

**Fix.** In each 10 s a GET must bring 4 KB a second, divided among the node's calls, so that many GETs on a narrow link all go on.

**Looked at too.** PUTs and listings have a limit on their whole time. Calls between bundled stores do too.

**Test.** `NarrowLinkTest.aGetThatTricklesIsGivenUp`, seen to fail first.

**Cost.** On a link under 4 KB a second, no GET of over 40 KB ends. At that rate a pack of 8 MiB had not ended in its 20 minutes either.
