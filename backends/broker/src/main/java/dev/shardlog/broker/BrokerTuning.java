package dev.shardlog.broker;

import dev.shardlog.broker.store.StorageTuning;

/**
 * Sizes and periods of a broker. None of them carries safety.
 *
 * @param refillBytesPerSecond the most that a broker copies from its peers
 */
public record BrokerTuning(StorageTuning store, long refillBytesPerSecond) {
    public static final BrokerTuning DEFAULT = new BrokerTuning(StorageTuning.DEFAULT, 100 << 20);

    /** For simulations. */
    public static final BrokerTuning SMALL = new BrokerTuning(StorageTuning.SMALL, 4 << 20);
}
