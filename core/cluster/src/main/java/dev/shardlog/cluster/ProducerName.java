package dev.shardlog.cluster;

import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.runtime.Wire;

/**
 * What the metadata keeps of a named producer, under {@code producers/NAME}. The version of that value is the present epoch.
 *
 * @param id 0 in the first epoch, which is the id too
 * @param nonce tells the node that raised the epoch whether another has done so since
 * @param retired whether it is being deleted. Shards still answer for it, but its next holder starts anew
 */
public record ProducerName(long id, long nonce, boolean retired) {
    public static final String PREFIX = ValueKey.PRODUCERS.text();
    public static final int LIMIT = 1024;

    public static ProducerName of(Stored stored) {
        return Wire.decode(stored.bytes(), ProducerName.class);
    }

    public static ProducerEpoch holderOf(Stored stored) {
        long id = of(stored).id();
        return new ProducerEpoch(id == 0 ? stored.version() : id, stored.version());
    }
}
