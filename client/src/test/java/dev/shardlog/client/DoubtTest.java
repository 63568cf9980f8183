package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Append;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Routes;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write is certainly not in the log only if every copy of it was turned away. */
class DoubtTest {
    private final World world = new World(1);
    private final SimNode app = world.start("app");
    private final SimNode writer = world.start("writer");
    private final List<byte[]> copies = new ArrayList<>();

    /** Every copy after the first meets an overloaded shard. */
    private Appended appendAfter(Verdict first) {
        writer.network().serve(Append.class, append -> {
            long[] fields = new long[Append.Answers.FIELDS];
            Append.Answers.put(fields, 0, 0, copies.isEmpty() ? first : Verdict.OVERLOADED, 0, 0);
            copies.add(append.entries());
            return completedFuture(new Append.Answers(fields));
        });
        Router router =
                new Router(app, app.network(), new Routes(1, List.of(writer.address()), new int[1], new int[1]));
        return world.await(router.append(new Numbered(
                ProducerId.issue(app),
                1,
                List.of(Write.upsert("things", "a", "{}")),
                app.nowNs() + Duration.ofSeconds(1).toNanos(),
                Numbered.Sender.THIS_NODE)));
    }

    @Test
    void anOverloadedShardIsAskedAgainUnderTheSameNumberAndLeavesNoDoubt() {
        Appended appended = appendAfter(Verdict.OVERLOADED);

        assertThat(copies)
                .hasSizeGreaterThan(1)
                .allSatisfy(copy -> assertThat(copy).isEqualTo(copies.getFirst()));
        assertThat(appended.inDoubt().isEmpty()).isTrue();
        assertThat(appended.failure().kind()).isEqualTo(Failure.Kind.OVERLOADED);
    }

    @Test
    void aLaterRefusalSaysNothingOfACopyThatWasDelayed() {
        assertThat(appendAfter(Verdict.DELAYED).inDoubt().get(0)).isTrue();
    }
}
