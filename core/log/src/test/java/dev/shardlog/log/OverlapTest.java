package dev.shardlog.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.ProducerId;
import org.junit.jupiter.api.Test;

/** Witnesses hear of a write that is stored, while the backend has yet to call it durable. */
class OverlapTest extends ShardInMemory {
    private long told;

    @Override
    public void needsWitness(ShardLog stored, long position) {
        told = position;
        super.needsWitness(stored, position);
    }

    private ProducerId store() {
        ProducerId producer = ProducerId.issue(node);
        send(producer);
        open().listener.stored(open().blocks.getLast().nextOffset());
        return producer;
    }

    @Test
    void itIsReleasedOnlyOnceItIsDurable() {
        store();
        assertThat(told).isEqualTo(1);
        assertThat(log.tail()).isZero();
        assertThat(log.current().isAwaited()).isTrue();
        open().confirm();
        assertThat(log.tail()).isEqualTo(1);
    }

    @Test
    void aCutLeavesItInTheOldSegmentAndItsLinkReleasesIt() {
        ProducerId producer = store();
        send(ProducerId.issue(node));
        log.cut(HERE);
        assertThat(log.tail()).isZero();
        link();
        assertThat(log.tail()).isEqualTo(1);

        open().blocks.clear();
        takeOver();
        assertThat(log.tail()).isEqualTo(1);
        assertThat(append(producer).position()).isZero();
    }

    @Test
    void soDoesACutThatReplacesARoll() {
        store();
        log.roll();
        store();
        assertThat(told).as("while a link is under way").isEqualTo(1);
        log.cut(HERE);
        link();
        assertThat(log.segment().start()).isEqualTo(1);
        open().confirm();
        assertThat(log.tail()).isEqualTo(2);
    }

    @Test
    void aWithdrawnCutReleasesNothing() {
        store();
        log.cut(HERE);
        log.withdrawCut();
        assertThat(log.tail()).isZero();
        open().confirm();
        assertThat(log.tail()).isEqualTo(1);
    }
}
