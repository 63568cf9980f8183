package dev.shardlog.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.host.HttpServer;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;

/** A request whose caller waits longer than {@link Http} does, for an answer that comes only when the gateway gives up. */
public final class PatientCall {
    private PatientCall() {}

    public static CompletableFuture<Http.Answer> to(SimCluster cluster, String name, String route, String body) {
        String[] words = route.split(" ", 2);
        HttpHeaders headers = new DefaultHttpHeaders().set("Authorization", "Bearer " + SimRoles.TOKEN);
        HttpServer.Call call = new HttpServer.Call(words[0], words[1], headers, body.getBytes(UTF_8));
        return CompletableFuture.completedFuture(call)
                .thenComposeAsync(cluster.gateway(name)::answer, cluster.node(name))
                .thenApply(reply -> new Http.Answer(route, reply.status(), ApiJson.MAPPER.readTree(reply.body())));
    }
}
