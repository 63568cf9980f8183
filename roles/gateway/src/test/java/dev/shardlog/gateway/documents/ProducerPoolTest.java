package dev.shardlog.gateway.documents;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.World;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProducerPoolTest {
    @Test
    void aSequenceRisesWithTheClustersTimeAndNeverFalls() {
        AtomicLong clock = new AtomicLong(1000);
        ProducerPool pool = new ProducerPool(new World(1).start("gateway"), clock::get);
        ProducerPool.Turn first = pool.borrow();
        assertThat(first.producer().issuedMicros()).isEqualTo(1000);
        pool.giveBack(first, false);
        clock.set(9000);
        ProducerPool.Turn second = pool.borrow();
        assertThat(second).isEqualTo(new ProducerPool.Turn(first.producer(), 9000, first.issuedNs()));
        pool.giveBack(second, false);
        clock.set(8000);
        assertThat(pool.borrow().sequence()).isEqualTo(9001);
    }

    @Test
    void aProducerThatAWrongClockDatedIsNotLentAgain() {
        AtomicLong clock = new AtomicLong(Long.MAX_VALUE / 4);
        ProducerPool pool = new ProducerPool(new World(1).start("gateway"), clock::get);
        pool.giveBack(pool.borrow(), false);
        clock.set(1000);
        assertThat(pool.borrow().producer().issuedMicros()).isEqualTo(1000);
    }
}
