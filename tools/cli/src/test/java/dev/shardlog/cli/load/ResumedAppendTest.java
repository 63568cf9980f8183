package dev.shardlog.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Write;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResumedAppendTest {
    private record Request(long sequence, List<String> ids, CompletableFuture<List<Ack>> acks) {
        void acknowledge() {
            acks.complete(Collections.nCopies(ids.size(), new Ack(0, 0, 0)));
        }
    }

    private final BlockingQueue<Request> sent = new LinkedBlockingQueue<>();

    private ResumedAppend after(long logged, long pending) {
        return new ResumedAppend(
                (sequence, writes) -> {
                    Request request =
                            new Request(sequence, writes.stream().map(Write::id).toList(), new CompletableFuture<>());
                    sent.add(request);
                    return request.acks();
                },
                logged,
                pending);
    }

    private static List<Write> batch(String id) {
        return List.of(Write.upsert("things", id, "{}"));
    }

    /** That of a request that ends with these batches. */
    private long sequenceOf(String... ids) throws InterruptedException {
        ResumedAppend run = after(0, 0);
        long sequence = 0;
        for (String id : ids) {
            CompletableFuture<List<Ack>> acks = run.add(batch(id)).orElseThrow();
            Request request = sent.take();
            request.acknowledge();
            acks.join();
            sequence = request.sequence();
        }
        return sequence;
    }

    @Test
    void skipsWhatIsLoggedAndMakesThePendingRequestAgain() throws InterruptedException {
        long pending = sequenceOf("a", "b", "c");
        ResumedAppend run = after(sequenceOf("a"), pending);

        assertThat(run.add(batch("a"))).isEmpty();
        Stream.of("b", "c", "d").forEach(id -> assertThat(run.add(batch(id))).isPresent());

        Request again = sent.take();
        assertThat(again.sequence()).isEqualTo(pending);
        assertThat(again.ids()).containsExactly("b", "c");
        again.acknowledge();
        assertThat(sent.take().ids()).containsExactly("d");
    }

    @Test
    void sendsNothingIfTheEarlierRunHadOtherRows() throws InterruptedException {
        long logged = sequenceOf("a", "b");
        ResumedAppend changed = after(logged, logged);
        ResumedAppend shorter = after(logged, logged);

        assertThat(changed.add(batch("x"))).isEmpty();
        assertThat(shorter.add(batch("a"))).isEmpty();

        assertThatThrownBy(() -> changed.add(batch("b"))).hasMessageContaining("differently");
        assertThatThrownBy(shorter::end).hasMessageContaining("differently");
        assertThat(sent).isEmpty();
    }
}
