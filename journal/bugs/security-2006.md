# security-2006: a revoked token worked at a cut-off node, with no bound

**Fixed. Found by** a tester, a model.

**How it showed.** An indexer that reached no other node answered a revoked token's searches for as long as the cut lasted.

**Cause.** `TokenBook` went by the node's last state, however old.

**Fix.** `TokenLease`. A node serves named tokens for 30 s after it last read the metadata through its leader. Without a leader, its peers renew the term: most writers, indexers and brokers must answer, and it takes the newest of their states.
A writer or an indexer that is silent could be taking revocations, so then most members must refuse connections.

Two simpler rules were weighed. Asking all peers, as reads do, stops every write when one indexer is dead during an outage. Asking only a majority leaves the bug open on the larger side of a split, if the metadata is on the smaller.

**Cost.** One read of the metadata every 2 s from each gateway, once a named token exists. A cut-off node answers 503 to sound named tokens too. So do all nodes if most members and a writer or an indexer fall silent together, as when their machines lose power: that looks just like a split. The token `cluster` always works.

**What is left.** The larger side of a split still misses a revocation that it could learn only from a node which it had listed as down before the split, or whose port a firewall makes look closed. It also does if most members die after the revocation, while all who know of it stay out of reach.

**Tests.** `CutOffTokensTest`.
