package dev.shardlog.gateway.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.TokenList;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.ProducerNames;
import dev.shardlog.cluster.Revocation;
import dev.shardlog.cluster.Stored;
import dev.shardlog.host.Tokens;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a token against the cluster's own, and against the named ones in this node's copy of the metadata.
 *
 * <p>A named token reads {@code slt.NAME.VERSION.SECRET}, where the version is that of the state which first held it.
 * So a node that is behind, or has just started, can tell "not known here yet" from "wrong", and a client is not turned
 * away for good by a restart.
 */
public final class TokenBook implements Tokens {
    static final String PREFIX = Revocation.PREFIX;
    static final String NAME = "[a-z0-9][a-z0-9_-]{0,63}";

    private static final Pattern NAMED = Pattern.compile("slt\\.(" + NAME + ")\\.([0-9]{1,18})\\.([0-9a-f]{48})");

    /** What the metadata keeps. The secret is 192 random bits, so a salt or a slow hash would add nothing. */
    record Entry(TokenList.Token token, byte[] secretSha256) {
        static Entry of(Stored stored) {
            return Wire.decode(stored.bytes(), Entry.class);
        }

        Principal principal() {
            return new Principal(token.name(), token.rights(), token.indexes(), token.expiresAt());
        }

        boolean hasSecret(String secret) {
            return MessageDigest.isEqual(secretSha256, sha256(secret));
        }
    }

    private final Predicate<String> isClusterToken;
    private final Metadata metadata;
    private final ProducerNames producers = new ProducerNames();

    public TokenBook(Predicate<String> isClusterToken, Metadata metadata) {
        this.isClusterToken = isClusterToken;
        this.metadata = metadata;
    }

    @Override
    public Principal identify(String token) {
        if (isClusterToken.test(token)) {
            return Principal.CLUSTER;
        }
        Matcher parts = NAMED.matcher(token);
        if (parts.matches()) {
            ClusterState state = metadata.state();
            if (state.version() < Long.parseLong(parts.group(2))) {
                throw Failure.retryable("this node's metadata is older than the token");
            }
            Stored stored = state.values().get(PREFIX + parts.group(1));
            Entry entry = stored == null ? null : Entry.of(stored);
            if (entry != null && entry.hasSecret(parts.group(3))) {
                Principal known = entry.principal();
                if (known.expiresAt() != null) {
                    metadata.requireTime();
                }
                if (known.expiresAt() != null && metadata.nowMicros() >= known.expiresAt()) {
                    throw new Failure(Failure.Kind.DENIED, "the token '" + known.name() + "' has expired");
                }
                if (metadata.mayLackRevocations()) {
                    throw Failure.retryable("this node is cut off, so it cannot tell whether the token is revoked");
                }
                return known;
            }
        }
        throw new Failure(Failure.Kind.DENIED, "the token is wrong or revoked");
    }

    @Override
    public void checkHolder(Principal caller, Request.Holder holder) {
        producers.checkHolder(metadata.state(), caller, new ProducerEpoch(holder.id(), holder.epoch()));
    }

    /** Those of all tokens, with the cluster's own. */
    public static Stream<Principal> principals(ClusterState state) {
        return Stream.concat(
                Stream.of(Principal.CLUSTER),
                state.values(PREFIX).values().stream()
                        .map(stored -> Entry.of(stored).principal()));
    }

    public boolean has(String name) {
        return name.equals(Principal.CLUSTER.name())
                || metadata.state().values().containsKey(PREFIX + name);
    }

    /** For health: the consumers that hold back cleanup, though no token can move them. */
    public static List<String> strandedConsumers(ClusterState state, long nowMicros) {
        return state.consumers().entrySet().stream()
                .filter(consumer -> cannotConsume(state, consumer.getValue().owner(), nowMicros))
                .map(consumer -> "cleanup waits for the consumer " + consumer.getKey() + ", whose token "
                        + consumer.getValue().owner()
                        + " is revoked, has expired or may not read the log; assign it to another, or drop it")
                .toList();
    }

    private static boolean cannotConsume(ClusterState state, @Nullable String name, long nowMicros) {
        if (name == null || name.equals(Principal.CLUSTER.name())) {
            return false;
        }
        Stored stored = state.values().get(PREFIX + name);
        if (stored == null) {
            return true;
        }
        Principal owner = Entry.of(stored).principal();
        return owner.isLimited()
                || !owner.may(Principal.Right.READ)
                || (owner.expiresAt() != null && nowMicros >= owner.expiresAt());
    }

    static String spell(String name, long version, String secret) {
        return "slt." + name + "." + version + "." + secret;
    }

    static byte[] sha256(String secret) {
        return Bytes.newSha256().digest(secret.getBytes(UTF_8));
    }
}
