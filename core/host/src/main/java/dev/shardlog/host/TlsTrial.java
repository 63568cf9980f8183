package dev.shardlog.host;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import javax.net.ssl.SSLParameters;

/** A handshake of a node with itself, in memory. One that fails it could talk to no other node either. */
public final class TlsTrial {
    private TlsTrial() {}

    /** Throws a {@link Failure} that names the file. The certificate's names are left to those who dial the node. */
    public static void run(Tls tls, Path certificateFile) {
        SslHandler dialing = (SslHandler) tls.dial(new Address("localhost", 1)).getFirst();
        SSLParameters anyHost = dialing.engine().getSSLParameters();
        anyHost.setEndpointIdentificationAlgorithm("");
        dialing.engine().setSSLParameters(anyHost);
        EmbeddedChannel dialer = new EmbeddedChannel(dialing);
        EmbeddedChannel listener = new EmbeddedChannel(tls.acceptBinary().getFirst());
        try {
            while (!dialer.outboundMessages().isEmpty()) {
                pass(dialer, listener);
                pass(listener, dialer);
            }
        } catch (DecoderException refused) {
            throw Failure.invalid(
                    "no node would accept " + certificateFile + ". It must come from an authority in the CA file, allow"
                            + " server and client authentication, and match its key, which is RSA or on P-256 or P-384: "
                            + Sockets.describe(refused));
        } finally {
            var _ = dialer.close();
            var _ = listener.close();
            dialer.releaseOutbound();
            listener.releaseOutbound();
        }
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        for (ByteBuf bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
