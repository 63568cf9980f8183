package dev.shardlog.host;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.util.LinkedHashMap;
import java.util.Map;

/** The clients that are connected to one listener, with the token that each came in on. */
final class ClientConnections {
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

    void left(Caller caller) {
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
