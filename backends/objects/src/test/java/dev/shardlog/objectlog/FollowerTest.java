package dev.shardlog.objectlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.objectlog.follow.Follower;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.ServiceMessages.FollowedBlocks;
import dev.shardlog.objectlog.service.ServiceMessages.ReadFollowed;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimBucket.Verb;
import dev.shardlog.testkit.TestAppender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FollowerTest {
    private static final long SHARE_BYTES = Tunings.SMALL.shareBytes();

    private final Scene scene = new Scene(1, ObjectTuning.DEFAULT);
    private final TestAppender appender = scene.open(0);
    private final Follower follower = new Follower(scene.contextOnOtherNode(), scene.otherNode.network(), () -> false);

    private CompletableFuture<FollowedBlocks> readNext() {
        return follower.read(new ReadFollowed(List.of(new ReadUploads(
                scene.holder(appender).incarnation(),
                appender.segment(),
                appender.next(),
                appender.next() + 1,
                1 << 20,
                false))));
    }

    @Test
    void slowGetsTakeNoMoreThanAShareOfTheMemoryAndGiveItBack() {
        int payloadBytes = (int) SHARE_BYTES / 4;
        SimBucket.Rule slow =
                scene.bucket.hold(call -> call.verb() == Verb.GET && call.node().equals("other"));
        var _ = readNext();
        scene.write(20, payloadBytes, List.of(appender));
        scene.pass(100);
        assertThat((long) slow.hits() * payloadBytes).isBetween(1L, SHARE_BYTES);

        slow.lift();
        scene.pass(100);
        CompletableFuture<FollowedBlocks> next = readNext();
        scene.write(1, payloadBytes, List.of(appender));
        assertThat(scene.world.await(next).joined().getFirst()).isNotEmpty();
    }
}
