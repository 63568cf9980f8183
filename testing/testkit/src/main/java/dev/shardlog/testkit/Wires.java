package dev.shardlog.testkit;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What lies between the nodes. It delays every message, and can lose, double, reorder and hold them. */
public final class Wires {
    /**
     * A message on its way.
     *
     * @param request the request, or the one that this message answers
     */
    public record Message(String from, String to, Request<?> request, boolean answer) {}

    /** Stops the messages that it matches until it is lifted. */
    public final class Rule {
        private final Predicate<Message> matches;
        private final boolean keeps;
        private final List<Runnable> held = new ArrayList<>();
        private int hits;

        private Rule(Predicate<Message> matches, boolean keeps) {
            this.matches = matches;
            this.keeps = keeps;
        }

        /** How many messages it has stopped, which lets a test prove that it reached its interleaving. */
        public int hits() {
            return hits;
        }

        /** Lets new messages pass, and keeps those already held until {@link #lift}. */
        public void stopMatching() {
            rules.remove(this);
        }

        /** Lets new messages pass, and sends on those that were held. */
        public void lift() {
            stopMatching();
            held.forEach(Runnable::run);
            held.clear();
        }
    }

    private final World world;
    private final Map<String, SimNode> nodes = new HashMap<>();
    private final Map<String, Map<String, Long>> lastArrivalNs = new HashMap<>();
    private final List<Rule> rules = new ArrayList<>();
    private double chaos;
    private boolean encodes = true;

    Wires(World world) {
        this.world = world;
    }

    public Rule drop(Predicate<Message> matches) {
        return add(new Rule(matches, false));
    }

    public Rule hold(Predicate<Message> matches) {
        return add(new Rule(matches, true));
    }

    public Rule isolate(String node) {
        return drop(message -> message.from().equals(node) || message.to().equals(node));
    }

    /** Sets the chance that a message is lost, and equally that it is doubled, and that it is overtaken. */
    public void setChaos(double chance) {
        chaos = chance;
    }

    /** Passes messages by reference, which is much faster, rather than through {@link Wire}. */
    public void skipEncoding() {
        encodes = false;
    }

    Object copy(Object value, Type type) {
        if (!encodes) {
            return value;
        }
        byte[] bytes = Wire.encode(value);
        return Wire.decode(bytes, 0, bytes.length, type);
    }

    void attach(SimNode node) {
        SimNode earlier = nodes.put(node.name(), node);
        require(earlier == null || !earlier.alive(), "one process to an address");
    }

    /** Hands a message to whichever process has the address when it arrives. */
    void send(Message message, Consumer<SimNode> receive) {
        for (Rule rule : rules) {
            if (rule.matches.test(message)) {
                rule.hits++;
                if (rule.keeps) {
                    rule.held.add(() -> send(message, receive));
                }
                return;
            }
        }
        int copies = happens() ? 0 : happens() ? 2 : 1;
        for (int copy = 0; copy < copies; copy++) {
            world.afterNs(drawDelayNs(message), () -> {
                SimNode node = nodes.get(message.to());
                if (node != null) {
                    node.run(() -> receive.accept(node));
                }
            });
        }
    }

    private long drawDelayNs(Message message) {
        if (happens()) {
            return world.random().nextLong(1L << world.random().nextInt(18, 32));
        }
        long arrivalNs = lastArrivalNs
                .computeIfAbsent(message.from(), from -> new HashMap<>())
                .merge(message.to(), world.nowNs() + world.random().nextLong(50_000, 500_000), Math::max);
        return arrivalNs - world.nowNs();
    }

    private boolean happens() {
        return chaos > 0 && world.random().nextDouble() < chaos;
    }

    private Rule add(Rule rule) {
        rules.add(rule);
        return rule;
    }
}
