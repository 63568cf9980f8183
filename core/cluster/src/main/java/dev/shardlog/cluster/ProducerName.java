package dev.shardlog.cluster;

import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.Wire;
import org.jspecify.annotations.Nullable;

/**
 * What the metadata keeps of a named producer, under {@code producers/NAME}. The version of that value is the present epoch.
 *
 * @param id 0 in the first epoch, which is the id too
 * @param nonce tells the node that raised the epoch whether another has done so since
 * @param retired whether it is being deleted. Shards still answer for it, but its next holder starts anew
 * @param owner the name of its token. One from before {@link #OWNED_SINCE} has none until it is next taken
 */
public record ProducerName(
        long id,
        long nonce,
        boolean retired,
        @Since(ProducerName.OWNED_SINCE) @Nullable String owner) {
    public static final int OWNED_SINCE = 6;
    public static final String PREFIX = ValueKey.PRODUCERS.text();
    public static final int LIMIT = 1024;

    public static ProducerName of(Stored stored) {
        return Wire.decode(stored.bytes(), ProducerName.class);
    }

    public static ProducerEpoch holderOf(Stored stored) {
        long id = of(stored).id();
        return new ProducerEpoch(id == 0 ? stored.version() : id, stored.version());
    }

    /** Throws a {@code FORBIDDEN} failure if it belongs to another token. An operator could assign it anyway, so it may use any. */
    public void checkOwner(Principal caller) {
        if (owner != null && !owner.equals(caller.name()) && !caller.may(Principal.Right.OPERATE)) {
            throw new Failure(
                    Failure.Kind.FORBIDDEN,
                    "the producer belongs to the token '" + owner + "'; an operator can assign it to another");
        }
    }
}
