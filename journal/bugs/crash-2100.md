# crash-2100: one question about rejections stopped every replica of a partition

**Fixed. Found by** a tester, a model, by reading, and shown on real processes.

**How it showed.** `POST /_log/_rejections` for position 2^63 - 1 made both indexers' loops spin.

**Cause.** `WantedOutcomes` added 1 to the position, which overflowed. So the question was always due, and nothing was ever taken.

**Fix.** The gateway refuses that position, and the indexer's sum stops at the largest, for gateways of 0.7.0.

**Cost.** None. **Test.** `ActionsTest`, beside the other malformed acks.
