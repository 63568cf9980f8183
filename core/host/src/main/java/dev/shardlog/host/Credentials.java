package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.security.MessageDigest;

/** What a process proves when it connects, and asks of those that connect to it. */
public final class Credentials {
    private final String clusterId;
    private final String secret;
    private final String token;
    private final Tls tls;
    private final Zone zone;

    private Credentials(String clusterId, String secret, String token, Tls tls, Zone zone) {
        if (token.isEmpty()) {
            throw Failure.invalid("the token is empty");
        }
        this.clusterId = clusterId;
        this.secret = secret;
        this.token = token;
        this.tls = tls;
        this.zone = zone;
    }

    /** A node proves the nodes' secret. It serves every request to that secret, and clients' requests to the token. */
    public static Credentials node(String clusterId, String secret, String token) {
        if (secret.isEmpty() || secret.equals(token)) {
            throw Failure.invalid("the nodes' secret must be set, and differ from the clients' token");
        }
        return new Credentials(clusterId, secret, token, Tls.OFF, new Zone(""));
    }

    /** A client shows its token. */
    public static Credentials client(String token) {
        return new Credentials("", "", token, Tls.OFF, new Zone(""));
    }

    /** The same, proved over TLS. A node's secret then counts only together with a trusted certificate. */
    public Credentials over(Tls transport) {
        return new Credentials(clusterId, secret, token, transport, zone);
    }

    /** The same, for a process in this zone. An empty name is no zone. */
    public Credentials in(String zoneName) {
        return new Credentials(clusterId, secret, token, tls, new Zone(zoneName));
    }

    public Zone zone() {
        return zone;
    }

    public Tls tls() {
        return tls;
    }

    /** Knows only the cluster's own token. */
    Principal identify(String offered) {
        if (!MessageDigest.isEqual(offered.getBytes(UTF_8), token.getBytes(UTF_8))) {
            throw new Failure(Failure.Kind.DENIED, "the token is wrong");
        }
        return Principal.CLUSTER;
    }

    public String clusterId() {
        return clusterId;
    }

    boolean isNode() {
        return !secret.isEmpty();
    }

    String token() {
        return token;
    }

    byte[] key() {
        return secret.getBytes(UTF_8);
    }
}
