package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Wire;
import java.util.Optional;

/**
 * A takeover's word that it has found less of a shard's log than may have been acknowledged. A recovery reads no log, so only this
 * tells it. It lapses once the shard opens, or its loss is accepted.
 *
 * @param epoch that of the takeover
 * @param waitsFor in the words that health has
 */
public record Shortfall(int epoch, String waitsFor) {
    private static final String PREFIX = ValueKey.SHORTFALLS.text();

    /** Empty unless one stands. */
    public static Optional<Shortfall> of(ClusterState state, int shard) {
        Chain chain = state.shard(shard).chain();
        Segment open = chain.open();
        return Optional.ofNullable(state.values().get(PREFIX + shard))
                .map(stored -> Wire.decode(stored.bytes(), Shortfall.class))
                .filter(found ->
                        !chain.acceptsLoss() && (open == null || open.id().epoch() < found.epoch()));
    }

    /** The command that records this, unless one stands already. */
    public Optional<Command> record(ClusterState state, int shard) {
        return of(state, shard).filter(known -> known.epoch() >= epoch).isPresent()
                ? Optional.empty()
                : Optional.of(Command.Put.replacing(state, PREFIX + shard, Wire.encode(this)));
    }
}
