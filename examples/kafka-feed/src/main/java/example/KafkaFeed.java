package example;

import static dev.shardlog.client.api.HttpApi.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.NamedProducer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.host.Trust;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Copies stock movements from a Kafka topic, so that each counts once however often this is killed. A record's key is a product's
 * id, and its value what to add, such as {"stock": -1}. Any other record is reported and left out. Each partition has a named
 * producer whose sequences are its offsets, so nothing is committed to Kafka. The topic must not be compacted, since a pending
 * request is read again. To fill an index anew under the same name, first delete the producers that a run prints.
 */
public final class KafkaFeed {
    private static final Duration POLL = Duration.ofSeconds(1);

    /** No product has this id. Deleting it records a sequence, and changes nothing. */
    private static final String NO_PRODUCT = "kafka-feed.no-product";

    private final ShardlogClient client;
    private final Admin admin;
    private final String servers;
    private final TopicDescription topic;
    private final String index;

    private KafkaFeed(ShardlogClient client, String servers, String topic, String index) {
        this.client = client;
        this.admin = Admin.create(Map.of("bootstrap.servers", servers));
        this.servers = servers;
        this.topic = describe(topic);
        this.index = index;
    }

    /** Takes writers' URLs, Kafka's servers, the topic and the index. SHARDLOG_TOKEN has the token, and for https SHARDLOG_CA the path of ca.pem. */
    public static void main(String[] args) throws InterruptedException {
        String token = Objects.requireNonNull(System.getenv("SHARDLOG_TOKEN"), "set SHARDLOG_TOKEN");
        String ca = System.getenv("SHARDLOG_CA");
        List<URI> urls = Stream.of(args[0].split(",")).map(URI::create).toList();
        ShardlogClient client = ShardlogClient.connect(urls, token, ca == null ? Trust.SYSTEM : Trust.of(Path.of(ca)));

        // Whatever goes wrong, stopping is safe: the next run learns from the log where to go on.
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace();
            System.exit(1);
        });
        new KafkaFeed(client, args[1], args[2], args[3]).run();
    }

    /** Gives each partition a thread, also those that are added later. */
    private void run() throws InterruptedException {
        for (int started = 0; ; Thread.sleep(POLL)) {
            // Any partition may stop the run, and none may have been copied under another name by then.
            Map<TopicPartition, String> names = new HashMap<>();
            for (int partitions = requireSameTopic().partitions().size(); started < partitions; started++) {
                TopicPartition partition = new TopicPartition(topic.name(), started);
                names.put(partition, producerOf(partition));
            }
            names.forEach((partition, name) -> Thread.ofPlatform().start(() -> copy(partition, name)));
        }
    }

    private TopicDescription describe(String name) {
        return admin.describeTopics(List.of(name))
                .allTopicNames()
                .toCompletionStage()
                .toCompletableFuture()
                .join()
                .get(name);
    }

    /** A topic that is made again has a new id, and counts its offsets from 0. */
    private TopicDescription requireSameTopic() {
        TopicDescription now = describe(topic.name());
        if (!now.topicId().equals(topic.topicId())) {
            throw new IllegalStateException(topic.name() + " was made again; the next run copies the new topic");
        }
        return now;
    }

    /** A sequence holds for one index and one topic, so the name stands for both. */
    private String producerOf(TopicPartition partition) {
        String feed = index + "/" + topic.topicId();
        String bare = "kafka." + partition;
        String owner = System.getenv("EARLIER_FEED");
        if (owner == null && isUsed(bare)) {
            // Passing over its sequence could count records twice, and going on from it could skip some.
            throw new IllegalStateException("the producer " + bare + " does not say which index it fed. If it was this"
                    + " one, from this topic, always run with EARLIER_FEED=" + feed + ", and else with EARLIER_FEED=other");
        }
        return feed.equals(owner)
                ? bare
                : "kafka-" + UUID.nameUUIDFromBytes(feed.getBytes(UTF_8)) + "-" + partition.partition();
    }

    private boolean isUsed(String name) {
        NamedProducer producer = await(client.takeProducer(name, ProducerOptions.DEFAULT));
        if (producer.sequence() > 0 || producer.pending().isPresent()) {
            return true;
        }
        await(client.http().deleteProducer(name));
        return false;
    }

    private KafkaConsumer<String, String> connect() {
        // Offsets that Kafka has dropped are an error, never a skip.
        Map<String, Object> settings =
                Map.of("bootstrap.servers", servers, "auto.offset.reset", "none", "isolation.level", "read_committed");
        return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    private void copy(TopicPartition partition, String name) {
        KafkaConsumer<String, String> kafka = connect();
        NamedProducer feed = await(client.takeProducer(name, ProducerOptions.DEFAULT));
        List<TopicPartition> own = List.of(partition);
        kafka.assign(own);
        kafka.seek(partition, feed.sequence() > 0 ? feed.sequence() : kafka.beginningOffsets(own).get(partition));

        OptionalLong pending = feed.pending();
        System.out.println(
                partition + " (" + name + ") goes on at " + feed.sequence() + (pending.isPresent() ? ", pending" : ""));
        if (pending.isPresent()) {
            // The last run died in the middle of this request, so it is sent again with exactly the same records.
            long until = pending.getAsLong();
            List<ConsumerRecord<String, String>> records = new ArrayList<>();
            while (kafka.position(partition) < until) {
                records.addAll(kafka.poll(POLL).records(partition));
            }
            records.removeIf(record -> record.offset() >= until);
            send(feed, until, records);
            kafka.seek(partition, until);
        }

        while (true) {
            // The position also passes the markers of transactions, which Kafka may have dropped by the next run.
            long from = kafka.position(partition);
            List<ConsumerRecord<String, String>> records = kafka.poll(POLL).records(partition);
            long until = kafka.position(partition);
            if (until > from) {
                send(feed, until, records);
            }
        }
    }

    private void send(NamedProducer feed, long until, List<ConsumerRecord<String, String>> records) {
        requireSameTopic();
        List<Write> writes = records.stream().flatMap(this::writeOf).toList();
        await(feed.append(until, writes.isEmpty() ? List.of(Write.delete(index, NO_PRODUCT)) : writes));
    }

    /** Empty for a record that is no movement, which would stop every run otherwise. */
    private Stream<Write> writeOf(ConsumerRecord<String, String> record) {
        try {
            if (record.key() == null || record.value() == null) {
                throw Failure.invalid("it needs a key and a value");
            }
            Write write = Write.add(index, record.key(), record.value());
            WriteRules.check(List.of(write));
            return Stream.of(write);
        } catch (Failure unfit) {
            System.err.println("offset " + record.offset() + " of " + record.topic() + "-" + record.partition()
                    + " is left out: " + unfit.getMessage());
            return Stream.empty();
        }
    }
}
