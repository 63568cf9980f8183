package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    @Test
    void ofTwoLargeRequestsThatDoNotFitTheOlderGoesOn() {
        ConnectionLimit seats = new ConnectionLimit(() -> 10, 3 << 20, () -> 0);
        EmbeddedChannel older = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
        EmbeddedChannel newer = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
        ConnectionLimit.Seat first = seats.take(older);
        first.update(ConnectionLimit.Use.IDLE, 1 << 20);
        seats.take(newer).update(ConnectionLimit.Use.IDLE, 1 << 20);

        first.update(ConnectionLimit.Use.IDLE, 2 << 20);

        assertThat(older.isOpen()).isTrue();
        assertThat(newer.isOpen()).isFalse();
    }

    @Test
    void aLargeRequestThatHasStalledMakesRoomForANewerOne() {
        long[] nowNs = {0};
        ConnectionLimit seats = new ConnectionLimit(() -> 10, 3 << 20, () -> nowNs[0]);
        EmbeddedChannel stalled = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
        EmbeddedChannel newer = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
        seats.take(stalled).update(ConnectionLimit.Use.IDLE, 2 << 20);
        nowNs[0] = 11_000_000_000L;

        seats.take(newer).update(ConnectionLimit.Use.IDLE, 2 << 20);

        assertThat(stalled.isOpen()).isFalse();
        assertThat(newer.isOpen()).isTrue();
    }
}
