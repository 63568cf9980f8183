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

/** Claims an idempotency key as releases up to 0.5.0 did. */
public final class EarlierClaims {
    private EarlierClaims() {}

    /** @param digest the request's, as 0.5.0 has logged it */
    public static void log(World world, SimCluster cluster, String idempotencyKey, String digest) {
        SimNode sender = world.start("earlier-release");
        String key = HexFormat.of().formatHex(Bytes.newSha256().digest(idempotencyKey.getBytes(UTF_8)));
        byte[] claim = ("{\"request\":\"" + digest + "\"}").getBytes(UTF_8);
        world.await(new Router(sender, sender.network(), cluster.state().routes())
                .appendNumbered(
                        ProducerId.claiming(HexFormat.fromHexDigitsToLong(key, 0, 16)),
                        1,
                        List.of(Write.of(Op.CLAIM, "_keys", key, claim)),
                        Duration.ofSeconds(10)));
    }
}
