package dev.shardlog.reader;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Asks a writer for the tails of those shards that it believes to be its own. It may have been deposed unawares.
 *
 * @param ids if there are any, a tail need cover only the writes that may change documents with these. Replicas have mostly come that
 *     far already, so a get waits for nothing
 */
@Compact
@WireName("writer.claim-tails")
public record ClaimTails(List<Integer> shards, List<String> ids) implements Request<ClaimTails.Claims> {
    public record Claim(int shard, int epoch, long tail) {}

    @Compact
    public record Claims(List<Claim> claims) {
        /**
         * By shard, the tails whose epochs still stand in a state. Each covers every write that was acknowledged before
         * both the claim and the linearizable read of that state began, so the two may overlap.
         */
        public Map<Integer, Long> confirmedBy(ClusterState state) {
            Map<Integer, Long> tails = new TreeMap<>();
            for (Claim claim : claims) {
                if (claim.epoch() == state.shard(claim.shard()).chain().epoch()) {
                    tails.put(claim.shard(), claim.tail());
                }
            }
            return tails;
        }
    }
}
