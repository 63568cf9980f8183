package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.WireName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Revokes a named token, and every token that descends from it. The leader finds those, so none that is being created escapes.
 *
 * @param version of the token's stored value
 * @param dropsConsumers whether their consumers go too. Otherwise cleanup waits until an operator assigns or drops each
 */
@WireName("Revocation")
public record Revocation(String name, long version, boolean dropsConsumers) implements Command {
    /** Of the keys of the tokens' stored values. */
    public static final String PREFIX = ValueKey.TOKENS.text();

    private static final String NOTE = "revoked the token ";
    private static final int MOST_NAMED = 10;

    /** As much of a stored value as tells who made the token. */
    record Entry(Token token) {}

    record Token(String name, String createdBy) {}

    @Override
    public void applyTo(Draft draft) {
        if (draft.before.versionOf(PREFIX + name) != version) {
            throw Failure.conflict("the token '" + name + "' has been revoked meanwhile");
        }
        List<String> tokens = tokensIn(draft.before);
        tokens.forEach(token -> draft.values().remove(PREFIX + token));
        List<String> consumers = consumersOf(draft.before, tokens);
        if (dropsConsumers) {
            consumers.forEach(draft.consumers()::remove);
        }
        draft.note(
                0,
                NOTE
                        + name
                        + listed(", and those that it made: ", tokens.subList(1, tokens.size()))
                        + listed(dropsConsumers ? "; dropped the consumers " : "; kept the consumers ", consumers));
    }

    /** Throws unless a token has this name. The failure does not quote it, since it could be a token given in its place. */
    public static void requireToken(ClusterState state, String name) {
        if (!name.equals(Principal.CLUSTER.name()) && state.versionOf(PREFIX + name) == 0) {
            throw new Failure(Failure.Kind.NOT_FOUND, "no token has that name");
        }
    }

    /** False if the history reaches back to that time and shows none. Release 0.2.0 kept no history, so its own are missed. */
    public static boolean mayHaveHappenedSince(ClusterState state, long micros) {
        List<HistoryEvent> history = state.history();
        return (history.size() >= HistoryEvent.KEPT && history.getFirst().atMicros() >= micros)
                || history.stream()
                        .anyMatch(event ->
                                event.atMicros() >= micros && event.what().startsWith(NOTE));
    }

    /** This token, and then its descendants. One that is older than its maker was made by an earlier token of that name. */
    public List<String> tokensIn(ClusterState state) {
        Map<String, List<String>> made = new TreeMap<>();
        state.values(PREFIX).values().forEach(stored -> {
            Token token = Wire.decode(stored.bytes(), Entry.class).token();
            if (stored.version() > state.versionOf(PREFIX + token.createdBy())) {
                made.computeIfAbsent(token.createdBy(), maker -> new ArrayList<>())
                        .add(token.name());
            }
        });
        List<String> tokens = new ArrayList<>(List.of(name));
        for (int next = 0; next < tokens.size(); next++) {
            tokens.addAll(made.getOrDefault(tokens.get(next), List.of()));
        }
        return tokens;
    }

    public static List<String> consumersOf(ClusterState state, Collection<String> tokens) {
        return state.consumers().entrySet().stream()
                .filter(consumer -> consumer.getValue().owner() != null
                        && tokens.contains(consumer.getValue().owner()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static String listed(String start, List<String> names) {
        String rest = names.size() > MOST_NAMED ? " and " + (names.size() - MOST_NAMED) + " more" : "";
        return names.isEmpty() ? "" : names.stream().limit(MOST_NAMED).collect(Collectors.joining(", ", start, rest));
    }
}
