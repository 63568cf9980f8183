# wrong-500: the Kafka example counted records twice after asking for `EARLIER_FEED`

**Found by** the tester of [loss-248](loss-248.md)'s fix, a model. That fix caused it.

**Cause.** A partition that the earlier feed had never used was copied under the new name, before a later partition stopped the run. With `EARLIER_FEED`, it was copied again under the old name.

**Fix.** All the names are chosen before any partition is copied.

**Test.** `KafkaFeedTest.aRunThatAsksForTheEarlierFeedCopiesNoPartition`.

**Cost.** None.
