package dev.shardlog.bench.load;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.RunThreads;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.metrics.Waits;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.client.api.HttpApi;
import java.util.function.Function;
import java.util.stream.Stream;

/** Another user of the cluster, with a token of its own, who sends one search as fast as it is answered or refused. */
final class Flood {
    private Flood() {}

    /** {@code connector} reaches the cluster with a token. The searches that succeed are recorded in {@code served}. */
    static void run(Stage stage, Scenario.Flood spec, Function<String, HttpApi> connector, Waits served)
            throws InterruptedException {
        try (Reader reader = Reader.create(stage, "flood", connector)) {
            HttpApi api = reader.api();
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
        }
    }
}
