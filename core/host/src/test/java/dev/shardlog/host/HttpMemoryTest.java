package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.HeapPool;
import org.junit.jupiter.api.Test;

class HttpMemoryTest {
    private static final int MIB = 1 << 20;

    @Test
    void aLoneBodyOverdrawsThePoolOnlyAsFarAsTheHeapBears() {
        try (EventLoop loop = new EventLoop("test", error -> {})) {
            HeapPool pool = new HeapPool(100 * MIB);
            HttpMemory memory = new HttpMemory(loop, new HttpServer.Limits(16 * MIB, 32 * MIB, pool));
            HeapPool.Share others = pool.share(0);

            others.hold(100 * MIB);
            assertThat(memory.makeRoom(16 * MIB)).isTrue();
            others.hold(140 * MIB);
            assertThat(memory.makeRoom(16 * MIB)).isFalse();
            assertThat(memory.makeRoom(MIB)).isTrue();
            memory.hold(2 * MIB);
            assertThat(memory.makeRoom(1000)).isFalse();
        }
    }

    @Test
    void whileOthersFillThePoolOnlySmallBodiesAndAQuarterOfTheLimitFit() {
        try (EventLoop loop = new EventLoop("test", error -> {})) {
            HeapPool pool = new HeapPool(100 * MIB);
            HttpMemory memory = new HttpMemory(loop, new HttpServer.Limits(16 * MIB, 32 * MIB, pool));
            HeapPool.Share others = pool.share(0);
            others.hold(100 * MIB);
            memory.hold(4 * MIB);

            assertThat(memory.makeRoom(4 * MIB)).isTrue();
            memory.hold(4 * MIB);
            assertThat(memory.makeRoom(MIB)).isFalse();
            assertThat(memory.makeRoom(1000)).isTrue();

            others.close();
            assertThat(memory.makeRoom(16 * MIB)).isTrue();
        }
    }
}
