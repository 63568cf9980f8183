package dev.shardlog.host;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Request;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The clients that are connected to one listener, with the token that each came in on. */
final class ClientConnections {
    /** The clients that may compress at once, each of which takes 0.6 MB outside the heap. Later ones send plain frames. */
    static final int MOST_STREAMS = 128;

    private final Set<Caller> compressing = new HashSet<>();
    private final Map<Caller, String> connected = new LinkedHashMap<>();
    private Tokens tokens;

    ClientConnections(Tokens tokens) {
        this.tokens = tokens;
    }

    Principal admit(Caller caller, String token) {
        Principal principal = tokens.identify(token);
        connected.put(caller, token);
        return principal;
    }

    /** A client gives up only on a denial. */
    void checkHolder(Principal client, Request.Holder holder) {
        try {
            tokens.checkHolder(client, holder);
        } catch (Failure refused) {
            throw refused.isTransient() ? refused : new Failure(Failure.Kind.DENIED, refused.getMessage());
        }
    }

    boolean grantStream(Caller caller) {
        return compressing.size() < MOST_STREAMS && compressing.add(caller);
    }

    void left(Caller caller) {
        compressing.remove(caller);
        connected.remove(caller);
    }

    void judgeBy(Tokens current) {
        tokens = current;
        connected.forEach((caller, token) -> {
            try {
                tokens.identify(token);
            } catch (Failure revoked) {
                caller.close(revoked);
            }
        });
    }
}
