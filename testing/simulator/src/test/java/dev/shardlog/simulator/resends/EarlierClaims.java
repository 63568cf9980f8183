package dev.shardlog.simulator.resends;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.Router;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.simulator.SimCluster;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;

/** Claims an idempotency key as releases up to 0.6.0 did. */
public final class EarlierClaims {
    private EarlierClaims() {}

    /** @param scope the indexes that 0.6.0 scoped it by, or empty */
    public static void log(World world, SimCluster cluster, String idempotencyKey, String scope) {
        log(world, cluster, idempotencyKey, scope, sha256("some request"));
    }

    public static void log(World world, SimCluster cluster, String idempotencyKey, String scope, String digest) {
        SimNode sender = world.start("earlier-release-" + idempotencyKey);
        String key = sha256(idempotencyKey);
        long hash = HexFormat.fromHexDigitsToLong(key, 0, 16)
                ^ (scope.isEmpty() ? 0 : HexFormat.fromHexDigitsToLong(sha256(key + scope), 0, 16));
        byte[] claim = ("{\"request\":\"" + digest + "\"}").getBytes(UTF_8);
        world.await(new Router(sender, sender.network(), cluster.state().routes())
                .appendNumbered(
                        new ProducerId(-Long.MAX_VALUE, hash),
                        1,
                        List.of(Write.of(Op.CLAIM, "_keys", key, claim)),
                        Duration.ofSeconds(10)));
    }

    private static String sha256(String text) {
        return HexFormat.of().formatHex(Bytes.newSha256().digest(text.getBytes(UTF_8)));
    }
}
