package dev.shardlog.bench.load;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.runtime.Principal;
import java.util.List;
import java.util.function.Function;

/** Another user of the cluster, with a token and connections of its own. Closing it revokes the token. */
record Reader(Stage stage, String name, HttpApi api) implements AutoCloseable {
    /** {@code connector} reaches the cluster with a token. */
    static Reader create(Stage stage, String purpose, Function<String, HttpApi> connector) throws InterruptedException {
        String name = purpose + "-" + stage.part().number() + "-" + Long.toString(System.currentTimeMillis(), 36);
        String token = Calls.await(stage.api().createToken(name, List.of(Principal.Right.READ)))
                .token();
        return new Reader(stage, name, connector.apply(token));
    }

    @Override
    public void close() {
        api.close();
        try {
            Calls.attempt(stage.api().revokeToken(name));
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }
}
