import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Takes Kafka's servers, and what to do to the topic "moves". */
public final class Steps {
    private static final String TOPIC = "moves";
    private static final String SALE = "{\"sold\":1}";

    public static void main(String[] args) throws Exception {
        Map<String, Object> plain = Map.of("bootstrap.servers", args[0]);
        try (Admin admin = Admin.create(plain);
                KafkaProducer<String, String> out = producer(plain)) {
            for (String step : List.of(args).subList(1, args.length)) {
                switch (step) {
                    case "sell" -> send(out, 0, "sku", SALE);
                    case "misfits" -> {
                        send(out, 0, "sku", null);
                        send(out, 0, null, SALE);
                        send(out, 0, "sku", "sold");
                    }
                    case "widen" ->
                        admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(48)))
                                .all()
                                .get();
                    case "grow" -> {
                        admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(4)))
                                .all()
                                .get();
                        send(out, 3, "sku", SALE);
                    }
                    case "commit" -> commit(args[0]);
                    case "expire" ->
                        admin.deleteRecords(Map.of(new TopicPartition(TOPIC, 1), RecordsToDelete.beforeOffset(-1)))
                                .all()
                                .get();
                    case "remake" -> {
                        admin.deleteTopics(List.of(TOPIC)).all().get();
                        admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1)))
                                .all()
                                .get();
                    }
                    default -> throw new IllegalArgumentException(step);
                }
            }
        }
    }

    private static void commit(String servers) throws Exception {
        try (KafkaProducer<String, String> out =
                producer(Map.of("bootstrap.servers", servers, "transactional.id", "till"))) {
            out.initTransactions();
            out.beginTransaction();
            send(out, 1, "sku", SALE);
            out.commitTransaction();
        }
    }

    private static KafkaProducer<String, String> producer(Map<String, Object> settings) {
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private static void send(KafkaProducer<String, String> out, int partition, String key, String value)
            throws Exception {
        out.send(new ProducerRecord<>(TOPIC, partition, key, value)).get();
    }
}
