package dev.shardlog.host;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * Whether and how a process encrypts its connections. A dialer accepts only a certificate that names the host it
 * dialled. Netty does the work in BoringSSL where that is on the class path, as it is on nodes, and else in the JDK.
 */
public final class Tls {
    /** Plain TCP. */
    public static final Tls OFF = new Tls(Trust.SYSTEM, null, null, null, List.of());

    static final String PROTOCOL = "TLSv1.3";

    private static final int MAX_CAUSES = 16;

    private record Contexts(
            Trust trust,
            @Nullable SslContext dialing,
            @Nullable SslContext binary,
            @Nullable SslContext http,
            List<X509Certificate> path) {}

    private volatile Contexts contexts;

    private Tls(
            Trust trust,
            @Nullable SslContext dialing,
            @Nullable SslContext binary,
            @Nullable SslContext http,
            List<X509Certificate> path) {
        this.contexts = new Contexts(trust, dialing, binary, http, path);
    }

    /** Later connections use the other's certificate and authorities.  */
    void renew(Tls other) {
        contexts = other.contexts;
    }

    /** Tells, from now on, whether every authority that is trusted now still is. */
    BooleanSupplier authoritiesHold() {
        Trust then = contexts.trust();
        return () -> contexts.trust().includes(then);
    }

    /** A client has no certificate, and does not listen. */
    public static Tls client(Trust trust) {
        return new Tls(trust, build(dialer(trust)), null, null, List.of());
    }

    /** A node shows one certificate both as a listener and as a dialer. The file may go on with its issuers. */
    public static Tls node(Trust trust, Path certificateFile, Path keyFile) {
        List<X509Certificate> chain = Pem.certificates(certificateFile);
        X509Certificate own = chain.getFirst();
        try {
            own.checkValidity();
        } catch (CertificateException outOfDate) {
            throw Failure.invalid(certificateFile + " is valid only from "
                    + own.getNotBefore().toInstant() + " to "
                    + own.getNotAfter().toInstant());
        }
        PrivateKey key = Pem.key(keyFile, own);
        return new Tls(
                trust,
                build(dialer(trust).keyManager(key, chain)),
                // Clients share the binary port and have no certificate, so the handshake that follows asks for it.
                build(SslContextBuilder.forServer(key, chain)
                        .trustManager(trust.managers())
                        .clientAuth(ClientAuth.OPTIONAL)),
                build(SslContextBuilder.forServer(key, chain).trustManager(trust.managers())),
                trust.pathOf(chain));
    }

    /** When the process's own certificate ends, or one of its issuers if that is sooner. */
    public Optional<Instant> expiry() {
        return contexts.path().stream()
                .map(each -> each.getNotAfter().toInstant())
                .min(Instant::compareTo);
    }

    /** When the authority began that vouches for the process's own certificate. Empty if it trusts none that does. */
    public Optional<Instant> ownAuthority() {
        Contexts now = contexts;
        return latestStart(now.path().stream().filter(now.trust().authorities()::contains));
    }

    /** When the youngest of the authorities that it trusts began. */
    public Optional<Instant> newestAuthority() {
        return latestStart(contexts.trust().authorities().stream());
    }

    /** The same for all that trust the same authorities, in any order. */
    public int authoritiesDigest() {
        return contexts.trust().authorities().stream()
                .distinct()
                .mapToInt(each -> Arrays.hashCode(each.getSignature()))
                .sum();
    }

    private static Optional<Instant> latestStart(Stream<X509Certificate> authorities) {
        return authorities.map(each -> each.getNotBefore().toInstant()).max(Instant::compareTo);
    }

    /** Why a connection failed, if the other end cannot be trusted as it stands; trying again will not help. */
    public static Optional<Failure> distrust(Throwable error) {
        List<Throwable> causes = Stream.iterate(error, cause -> cause != null, Throwable::getCause)
                .limit(MAX_CAUSES)
                .toList();
        if (causes.stream().anyMatch(NotSslRecordException.class::isInstance)) {
            // Its message is a dump of what arrived.
            return Optional.of(new Failure(Failure.Kind.DENIED, "it does not speak TLS"));
        }
        return causes.stream().anyMatch(CertificateException.class::isInstance)
                ? Optional.of(new Failure(
                        Failure.Kind.DENIED, "its certificate is not trusted: " + Sockets.describe(causes.getLast())))
                : Optional.empty();
    }

    /** Whether an error in a pipeline comes from what the other end sent to the TLS layer. */
    static boolean isRefusal(Throwable error) {
        return error instanceof DecoderException && error.getCause() instanceof SSLException;
    }

    /** Whether the connection uses TLS, and its other end has shown no trusted certificate. */
    static boolean isAnonymous(Channel channel) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        try {
            return handler != null && handler.engine().getSession().getPeerCertificates().length == 0;
        } catch (SSLPeerUnverifiedException none) {
            return true;
        }
    }

    List<ChannelHandler> dial(Address to) {
        SslContext dialing = contexts.dialing();
        return dialing == null ? List.of() : List.of(dialing.newHandler(Sockets.BUFFERS, to.host(), to.port()));
    }

    /** The same, for a caller that limits the time of the handshake itself. */
    List<ChannelHandler> dialUntimed(Address to) {
        List<ChannelHandler> handlers = dial(to);
        handlers.forEach(handler -> ((SslHandler) handler).setHandshakeTimeoutMillis(0));
        return handlers;
    }

    boolean listens() {
        return contexts.http() != null;
    }

    List<ChannelHandler> acceptBinary() {
        return accept(contexts.binary());
    }

    List<ChannelHandler> acceptHttp() {
        return accept(contexts.http());
    }

    private static List<ChannelHandler> accept(@Nullable SslContext context) {
        return context == null ? List.of() : List.of(context.newHandler(Sockets.BUFFERS));
    }

    private static SslContextBuilder dialer(Trust trust) {
        return SslContextBuilder.forClient().trustManager(trust.managers()).endpointIdentificationAlgorithm("HTTPS");
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            return builder.protocols(PROTOCOL).build();
        } catch (SSLException unusable) {
            throw Failure.invalid("cannot set up TLS: " + Sockets.describe(unusable));
        }
    }
}
