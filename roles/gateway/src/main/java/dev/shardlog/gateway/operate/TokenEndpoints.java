package dev.shardlog.gateway.operate;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.client.api.TokenList;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Revocation;
import dev.shardlog.cluster.Stored;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.operate.TokenBook.Entry;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Periods;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Principal.Right;
import dev.shardlog.runtime.Wire;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Creates, lists and revokes named tokens. Only the answer to its creation ever holds a token's secret. */
public final class TokenEndpoints {
    static final int MAX_TOKENS = 1000;

    private static final int SECRET_BYTES = 24;
    private static final int MAX_INDEXES = 32;

    private static final Duration LONGEST_LIFE = Duration.ofDays(3650);

    private final Operators operators;
    private final Surveyor surveyor;
    private final SecureRandom random = new SecureRandom();

    public TokenEndpoints(Operators operators, Surveyor surveyor) {
        this.operators = operators;
        this.surveyor = surveyor;
    }

    public CompletableFuture<Reply> list(ApiCall call) {
        return surveyor.synced()
                .thenApply(state -> Replies.ok(new TokenList(state.values(TokenBook.PREFIX).values().stream()
                        .map(stored -> Entry.of(stored).token())
                        .toList())));
    }

    public CompletableFuture<Reply> create(ApiCall call) {
        String name = name(call);
        JsonBody body = JsonBody.parse(call.body(), "rights", "indexes", "expires_in");
        List<Right> rights = body.texts("rights").stream()
                .map(Right::labelled)
                .distinct()
                .sorted()
                .toList();
        if (rights.isEmpty()) {
            throw Failure.invalid("'rights' is empty");
        }
        for (Right right : rights) {
            // An operator can read the metrics itself.
            if (right != Right.METRICS && !call.caller().may(right)) {
                throw new Failure(Failure.Kind.FORBIDDEN, call.caller().lacks(right) + ", so it cannot grant it");
            }
        }
        byte[] drawn = new byte[SECRET_BYTES];
        random.nextBytes(drawn);
        String secret = HexFormat.of().formatHex(drawn);
        String key = TokenBook.PREFIX + name;
        Entry entry = new Entry(
                new TokenList.Token(
                        name, rights, call.caller().name(), indexes(body, rights), expiry(body, call.caller())),
                TokenBook.sha256(secret));
        return surveyor.synced().thenCompose(state -> {
            if (state.values(TokenBook.PREFIX).size() >= MAX_TOKENS) {
                throw Failure.invalid("there are " + MAX_TOKENS + " tokens, which is the limit");
            }
            if (state.values().containsKey(key) || name.equals(call.caller().name())) {
                throw Failure.conflict("there is a token '" + name + "' already");
            }
            // If its maker is revoked first, the token must not come to be.
            String maker = TokenBook.PREFIX + call.caller().name();
            Map<String, Long> expected = Map.of(key, 0L, maker, state.versionOf(maker));
            return operators
                    .commit(
                            call,
                            new Command.Noted(
                                    "created the token " + name + " for "
                                            + rights.stream().map(Right::label).collect(Collectors.joining(", ")),
                                    new Command.Put(expected, Map.of(key, Wire.encode(entry)), List.of())))
                    .thenApply(after -> {
                        Stored stored = after.values().get(key);
                        if (stored == null || !Entry.of(stored).hasSecret(secret)) {
                            throw Failure.conflict("the token '" + name + "' has been revoked meanwhile");
                        }
                        return Replies.ok(new TokenList.Created(name, TokenBook.spell(name, stored.version(), secret)));
                    });
        });
    }

    private static List<String> indexes(JsonBody body, List<Right> rights) {
        if (!body.has("indexes")) {
            return List.of();
        }
        List<String> indexes = body.texts("indexes");
        if (indexes.isEmpty() || indexes.size() > MAX_INDEXES) {
            throw Failure.invalid("'indexes' takes 1 to " + MAX_INDEXES + " names, each of which may end in a star");
        }
        if (!List.of(Right.READ, Right.WRITE).containsAll(rights)) {
            throw Failure.invalid("only the rights read and write can be limited to indexes");
        }
        indexes.forEach(index -> WriteRules.checkIndex(index.replaceFirst("\\*\\z", "")));
        return indexes;
    }

    /** A token that expires cannot make one that lasts longer. */
    private @Nullable Long expiry(JsonBody body, Principal creator) {
        if (!body.has("expires_in")) {
            return creator.expiresAt();
        }
        Duration life = Periods.parse(body.text("expires_in"))
                .filter(period -> period.isPositive() && period.compareTo(LONGEST_LIFE) <= 0)
                .orElseThrow(() -> Failure.invalid(
                        "'expires_in' must be " + Periods.EXPECTED + ", up to " + LONGEST_LIFE.toDays() + "d"));
        return Math.min(
                surveyor.knownMicros() + TimeUnit.MICROSECONDS.convert(life),
                requireNonNullElse(creator.expiresAt(), Long.MAX_VALUE));
    }

    public CompletableFuture<Reply> revoke(ApiCall call) {
        String name = name(call);
        String key = TokenBook.PREFIX + name;
        boolean dropsConsumers = call.flag("drop_consumers", false);
        return surveyor.synced().thenCompose(state -> {
            Stored stored = state.values().get(key);
            if (stored == null) {
                throw new Failure(Failure.Kind.NOT_FOUND, "there is no token of that name");
            }
            Revocation revocation = new Revocation(name, stored.version(), dropsConsumers);
            List<String> tokens = revocation.tokensIn(state);
            return operators
                    .commit(call, revocation)
                    .thenApply(after ->
                            Replies.ok(new TokenList.Revoked(true, tokens, Revocation.consumersOf(after, tokens))));
        });
    }

    /** The error does not quote the name, which could be a token given in its place. */
    private static String name(ApiCall call) {
        String name = call.variable("name");
        if (!name.matches(TokenBook.NAME) || name.equals(Principal.CLUSTER.name())) {
            throw Failure.invalid("a token's name has up to 64 small letters, digits, dashes and underscores,"
                    + " and is not '" + Principal.CLUSTER.name() + "'");
        }
        return name;
    }
}
