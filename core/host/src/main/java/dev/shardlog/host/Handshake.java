package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Failure;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Opens a connection. Each end proves that it holds the key without sending it, by an HMAC over the cluster's id and
 * a fresh number from each end.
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

    record Challenge(String clusterId, byte[] nonce) {}

    record Response(boolean node, byte[] nonce, byte[] proof) {}

    record Welcome(byte[] proof) {}

    private final Credentials credentials;

    Handshake(Credentials credentials) {
        this.credentials = credentials;
    }

    Challenge challenge() {
        return new Challenge(credentials.clusterId(), nonce());
    }

    Response respond(Challenge challenge) {
        boolean node = credentials.isNode();
        if (node && !challenge.clusterId().equals(credentials.clusterId())) {
            throw denied("it belongs to another cluster");
        }
        byte[] nonce = nonce();
        return new Response(node, nonce, proof("dialer", node, challenge, nonce));
    }

    Welcome admit(Challenge challenge, Response response) {
        if (!MessageDigest.isEqual(response.proof(), proof("dialer", response.node(), challenge, response.nonce()))) {
            throw denied(response.node() ? "the nodes' secret is wrong" : "the token is wrong");
        }
        return new Welcome(proof("listener", response.node(), challenge, response.nonce()));
    }

    void verify(Challenge challenge, Response response, Welcome welcome) {
        if (!MessageDigest.isEqual(welcome.proof(), proof("listener", response.node(), challenge, response.nonce()))) {
            throw denied("it does not hold this cluster's key");
        }
    }

    private byte[] proof(String speaker, boolean node, Challenge challenge, byte[] dialerNonce) {
        if (challenge.nonce().length != NONCE_BYTES || dialerNonce.length != NONCE_BYTES) {
            throw Failure.invalid("a nonce of the wrong size");
        }
        try {
            Mac mac = Mac.getInstance(HMAC);
            mac.init(new SecretKeySpec(credentials.key(node), HMAC));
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
