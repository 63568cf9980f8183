# The storefront at full size

**Question.** One machine holds a quarter of `storefront.json`, and [three copies of a partition](one-partition-on-machines.md) hold half of their share of the peak's searches. Do six copies of 13 partitions, on 468 cores, hold `storefront-peak.json`?
If not, what load do they hold, and where do the cores go? One machine cannot say what a search of 13 partitions costs 40 gateways, or what 78 readers cost the log.

**Second question.** At the load that it holds, what do a killed, a cold and a frozen indexer, a cut link between two zones, and a lost zone cost, when packets are really dropped between real machines?

**Third question.** With more search workers, and patience while they are cold, does the scenario hold as it is written?
