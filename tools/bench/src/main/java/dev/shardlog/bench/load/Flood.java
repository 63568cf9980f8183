package dev.shardlog.bench.load;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.RunThreads;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.metrics.Waits;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.runtime.Principal;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Another user of the cluster, with a token of its own, who sends one search as fast as it is answered or refused. */
final class Flood {
    private Flood() {}

    /** {@code connector} reaches the cluster with a token. The searches that succeed are recorded in {@code served}. */
    static void run(Stage stage, Scenario.Flood spec, Function<String, HttpApi> connector, Waits served)
            throws InterruptedException {
        String name = "flood-" + Long.toString(System.currentTimeMillis(), 36);
        String token = Calls.await(stage.api().createToken(name, List.of(Principal.Right.READ)))
                .token();
        try (HttpApi api = connector.apply(token)) {
            stage.clock().sleepUntil(spec.fromS());
            RunThreads.join(Stream.generate(() -> stage.workers().start(() -> {
                        for (double sentS = stage.clock().nowS();
                                sentS < spec.toS();
                                sentS = stage.clock().nowS()) {
                            if (Calls.attempt(api.search(stage.index(), spec.search()))
                                    .isPresent()) {
                                served.record(sentS, stage.clock().nowS() - sentS, 1);
                            }
                        }
                    }))
                    .limit(spec.connections())
                    .toList());
        } finally {
            Calls.attempt(stage.api().revokeToken(name));
        }
    }
}
