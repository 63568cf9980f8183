package example;

import static dev.shardlog.client.api.HttpApi.await;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.host.Trust;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Stocks 1,000 kettles, sells 300 without waiting between sales, and reads the result from the index and the log. */
public final class Stock {
    /** Takes a writer's URL. The token is in SHARDLOG_TOKEN, and for https the path of ca.pem in SHARDLOG_CA. */
    public static void main(String[] args) {
        String token = Objects.requireNonNull(System.getenv("SHARDLOG_TOKEN"), "set SHARDLOG_TOKEN");
        String ca = System.getenv("SHARDLOG_CA");
        Trust trust = ca == null ? Trust.SYSTEM : Trust.of(Path.of(ca));

        try (ShardlogClient client = ShardlogClient.connect(List.of(URI.create(args[0])), token, trust);
                Producer producer = client.newProducer(ProducerOptions.DEFAULT)) {
            Write kettle = Write.upsert("shop", "sku-1", "{\"title\": \"Steel kettle\", \"stock\": 1000}");
            Ack stocked = await(producer.append(List.of(kettle))).getFirst();

            // The producer resends through failures and switches, and each sale still counts once.
            Write sale = Write.add("shop", "sku-1", "{\"stock\": -1}");
            List<CompletableFuture<List<Ack>>> sales = Stream.generate(() -> producer.append(List.of(sale)))
                    .limit(300)
                    .toList();
            sales.forEach(CompletableFuture::join);

            var document = await(client.http().get("shop", "sku-1")).orElseThrow();
            System.out.println("In stock: " + document.at("/_source/stock").longValue());

            var page = await(client.http().read(stocked.shard(), stocked.position(), 3, Duration.ofSeconds(1)));
            page.records().forEach(record -> System.out.println(record.position() + " " + record.write().op()));
        }
    }
}
