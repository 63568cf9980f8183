package example;

import static dev.shardlog.client.api.HttpApi.await;

import dev.shardlog.client.NamedProducer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.host.Trust;
import dev.shardlog.protocol.Write;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Copies stock movements from a Kafka topic, so that each counts once however often this is killed. A record's key is a product's
 * id, and its value what to add, such as {"stock": -1}. Each partition has a named producer whose sequences are its offsets, so
 * nothing is committed to Kafka. The topic must not be compacted, since a pending request is read again.
 */
public final class KafkaFeed {
    private static final Duration POLL = Duration.ofSeconds(1);

    /** Takes writers' URLs, Kafka's servers, the topic and the index. SHARDLOG_TOKEN has the token, and for https SHARDLOG_CA the path of ca.pem. */
    public static void main(String[] args) {
        String token = Objects.requireNonNull(System.getenv("SHARDLOG_TOKEN"), "set SHARDLOG_TOKEN");
        String ca = System.getenv("SHARDLOG_CA");
        List<URI> urls = Stream.of(args[0].split(",")).map(URI::create).toList();
        ShardlogClient client = ShardlogClient.connect(urls, token, ca == null ? Trust.SYSTEM : Trust.of(Path.of(ca)));

        // Whatever goes wrong, stopping is safe: the next run learns from the log where to go on.
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        try (KafkaConsumer<String, String> kafka = connect(args[1])) {
            for (PartitionInfo each : kafka.partitionsFor(args[2])) {
                TopicPartition partition = new TopicPartition(each.topic(), each.partition());
                Thread.ofPlatform().start(() -> copy(connect(args[1]), partition, client, args[3]));
            }
        }
    }

    private static KafkaConsumer<String, String> connect(String servers) {
        // Offsets that Kafka has dropped are an error, never a skip.
        Map<String, Object> settings =
                Map.of("bootstrap.servers", servers, "auto.offset.reset", "none", "isolation.level", "read_committed");
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    private static void copy(
            KafkaConsumer<String, String> kafka, TopicPartition partition, ShardlogClient client, String index) {
        NamedProducer feed = await(client.takeProducer("kafka." + partition, ProducerOptions.DEFAULT));
        List<TopicPartition> own = List.of(partition);
        kafka.assign(own);
        kafka.seek(partition, feed.sequence() > 0 ? feed.sequence() : kafka.beginningOffsets(own).get(partition));

        OptionalLong pending = feed.pending();
        System.out.println(partition + " goes on at " + feed.sequence() + (pending.isPresent() ? ", pending" : ""));
        if (pending.isPresent()) {
            // The last run died in the middle of this request, so it is sent again with exactly the same records.
            long until = pending.getAsLong();
            List<Write> writes = new ArrayList<>();
            while (kafka.position(partition) < until) {
                kafka.poll(POLL).records(partition).stream()
                        .filter(record -> record.offset() < until)
                        .forEach(record -> writes.add(writeOf(index, record)));
            }
            await(feed.append(until, writes));
            kafka.seek(partition, until);
        }

        while (true) {
            List<ConsumerRecord<String, String>> records = kafka.poll(POLL).records(partition);
            if (!records.isEmpty()) {
                List<Write> writes =
                        records.stream().map(record -> writeOf(index, record)).toList();
                await(feed.append(records.getLast().offset() + 1, writes));
            }
        }
    }

    private static Write writeOf(String index, ConsumerRecord<String, String> record) {
        return Write.add(index, record.key(), record.value());
    }
}
