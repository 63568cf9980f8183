package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Levels;
import dev.shardlog.runtime.Printable;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.BooleanSupplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection. Between nodes, each end proves that it holds the secret without sending it, by an HMAC over the
 * cluster's id and a fresh number from each end. A client sends its token, as it does over HTTP, because nodes keep only
 * a hash of it; TLS has told it whom it is talking to.
 *
 * <pre>
 * listener → dialer   Challenge
 * dialer → listener   Response
 * listener → dialer   Welcome, or a failure
 * </pre>
 */
final class Handshake {
    private static final String HMAC = "HmacSHA256";
    private static final int NONCE_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    /**
     * Tells the releases before 0.7.0 apart, which each ran alone. Later ones differ in their {@link Levels}. Releases up to 0.2.0 send
     * none, which reads as 0, and they can still read their refusal.
     */
    static final int PROTOCOL = 5;

    /** The releases of each earlier protocol. */
    private static final List<String> EARLIER_RELEASES =
            List.of("0.2.0 and earlier", "0.3.0", "0.4.0", "0.5.0", "0.6.0");

    record Challenge(
            int protocol,
            String clusterId,
            byte[] nonce,
            long zone,
            @Nullable Levels levels) {}

    /**
     * A client's proof is its token.
     *
     * @param forSideLoop whether the connection is to be served by the listener's side loop, if it has one
     */
    record Response(
            int protocol,
            boolean node,
            byte[] nonce,
            byte[] proof,
            long zone,
            @Nullable Levels levels,
            boolean forSideLoop) {
        String token() {
            return new String(proof, UTF_8);
        }
    }

    /** @param compress whether the dialer may send compressed frames. A node may then be sent some too */
    record Welcome(byte[] proof, boolean compress, boolean hasSideLoop) {}

    private final Credentials credentials;
    private final Levels levels;

    /** The cluster that first welcomed this process as a client. A listener of any other is a stranger, and gets no token. */
    private @Nullable String welcomedBy;

    Handshake(Credentials credentials, Levels levels) {
        this.levels = levels;
        this.credentials = credentials;
    }

    Challenge challenge() {
        return new Challenge(PROTOCOL, credentials.clusterId(), nonce(), zone().tag(), levels);
    }

    Zone zone() {
        return credentials.zone();
    }

    int highestLevel() {
        return levels.highest();
    }

    /** The level that a connection's messages go at. Throws a {@code DENIED} failure if the two releases share none. */
    int levelWith(int protocol, @Nullable Levels theirs) {
        if (protocol < PROTOCOL || theirs == null) {
            throw denied(
                    "shardlog " + EARLIER_RELEASES.get(Math.clamp(protocol, 0, EARLIER_RELEASES.size() - 1))
                            + " cannot talk to later releases; stop and upgrade every node, and build Java programs again on the new client");
        }
        return levels.sharedWith(theirs)
                .orElseThrow(() -> denied("shardlog " + Printable.line(theirs.release()) + " and " + levels.release()
                        + " share no format level; upgrade nodes and Java clients one release at a time"));
    }

    Response respond(Challenge challenge, boolean forSideLoop) {
        if (welcomedBy != null && (!welcomedBy.equals(challenge.clusterId()) || challenge.protocol() < PROTOCOL)) {
            throw Failure.unknown("it belongs to another cluster, or is of an earlier release");
        }
        var _ = levelWith(challenge.protocol(), challenge.levels());
        if (!credentials.isNode()) {
            return new Response(
                    PROTOCOL, false, new byte[0], credentials.token().getBytes(UTF_8), zone().tag(), levels, false);
        }
        if (!challenge.clusterId().equals(credentials.clusterId())) {
            throw denied("it belongs to another cluster");
        }
        byte[] nonce = nonce();
        return new Response(
                PROTOCOL,
                true,
                nonce,
                proof(credentials.secrets().getFirst(), "dialer", challenge, nonce),
                zone().tag(),
                levels,
                forSideLoop);
    }

    Welcome admitNode(Challenge challenge, Response response, boolean hasSideLoop) {
        if (!isFromNode(challenge, response)) {
            throw denied("the nodes' secret is wrong");
        }
        return new Welcome(
                proof(credentials.secrets().getFirst(), "listener", challenge, response.nonce()),
                zone().differsFrom(response.zone()),
                hasSideLoop);
    }

    void verify(Challenge challenge, Response response, Welcome welcome) {
        if (response.node() && !isFromNode(challenge, response, welcome)) {
            throw denied("it does not hold this cluster's key");
        }
        if (!response.node()) {
            welcomedBy = challenge.clusterId();
        }
    }

    /** Whether the dialer has proved a secret that is accepted now. */
    boolean isFromNode(Challenge challenge, Response response) {
        return isProof(response.proof(), "dialer", challenge, response.nonce());
    }

    /** The same for the listener. */
    boolean isFromNode(Challenge challenge, Response response, Welcome welcome) {
        return isProof(welcome.proof(), "listener", challenge, response.nonce());
    }

    BooleanSupplier authoritiesHold() {
        return credentials.tls().authoritiesHold();
    }

    private boolean isProof(byte[] shown, String speaker, Challenge challenge, byte[] dialerNonce) {
        return credentials.secrets().stream()
                .anyMatch(secret -> MessageDigest.isEqual(shown, proof(secret, speaker, challenge, dialerNonce)));
    }

    private static byte[] proof(String secret, String speaker, Challenge challenge, byte[] dialerNonce) {
        if (challenge.nonce().length != NONCE_BYTES || dialerNonce.length != NONCE_BYTES) {
            throw Failure.invalid("a nonce of the wrong size");
        }
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), HMAC));
            mac.update(challenge.nonce());
            mac.update(dialerNonce);
            return mac.doFinal((speaker + " of " + challenge.clusterId()).getBytes(UTF_8));
        } catch (GeneralSecurityException missing) {
            throw new IllegalStateException("every JDK has " + HMAC, missing);
        }
    }

    private static byte[] nonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        return nonce;
    }

    private static Failure denied(String why) {
        return new Failure(Failure.Kind.DENIED, why);
    }
}
