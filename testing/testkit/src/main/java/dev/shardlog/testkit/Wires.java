package dev.shardlog.testkit;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** What lies between the nodes. It delays every message, and can lose, double, reorder and hold them. */
public final class Wires {
    /**
     * A message on its way.
     *
     * @param request the request, or the one that this message answers
     */
    public record Message(String from, String to, Request<?> request, boolean answer) {}

    /** Drops or holds messages. */
    public final class Rule extends Interception<Message> {
        private Rule(Predicate<Message> matches, boolean keeps) {
            super(rules, matches, keeps);
        }
    }

    private final World world;
    private final Map<String, SimNode> nodes = new HashMap<>();
    private final Map<String, Map<String, Long>> lastArrivalNs = new HashMap<>();
    private final Map<String, String> redirects = new HashMap<>();
    private final List<Interception<Message>> rules = new ArrayList<>();
    private Function<Message, Duration> extraDelay = message -> Duration.ZERO;
    private final Set<String> tooNew = new TreeSet<>();
    private ToIntFunction<String> levels = name -> Integer.MAX_VALUE;
    private double chaos;
    private boolean encodes = true;
    private boolean refusing;

    Wires(World world) {
        this.world = world;
    }

    public Rule drop(Predicate<Message> matches) {
        return new Rule(matches, false);
    }

    public Rule hold(Predicate<Message> matches) {
        return new Rule(matches, true);
    }

    public Rule isolate(String node) {
        return drop(message -> message.from().equals(node) || message.to().equals(node));
    }

    /** From now on, the calls to one node's address reach this other node. Naming the same node twice undoes it. */
    public void redirect(String address, String node) {
        redirects.put(address, node);
    }

    /** Sets the chance that a message is lost, and equally that it is doubled, and that it is overtaken. */
    public void setChaos(double chance) {
        chaos = chance;
    }

    /** Makes each message take this much longer. Those that follow it may overtake it. */
    public void setExtraDelay(Function<Message, Duration> delay) {
        extraDelay = delay;
    }

    /** Makes calls to a dead process fail at once, as when its machine is still up. Otherwise they time out. */
    public void refuseCallsToTheDead() {
        refusing = true;
    }

    /** Passes messages by reference, which is much faster, rather than through {@link Wire}. */
    public void skipEncoding() {
        encodes = false;
    }

    /** Encodes each message at the lower of its ends' levels, which are given by their names. */
    public void setLevels(ToIntFunction<String> ofNode) {
        levels = ofNode;
    }

    /** Why messages could not be encoded at their connection's level. */
    public List<String> tooNew() {
        return List.copyOf(tooNew);
    }

    /** A value as its receiver gets it. Its size is 0 if it was not encoded. */
    record Copy<T>(T value, int bytes) {}

    @SuppressWarnings("unchecked")
    <T> Copy<T> copy(T value, Type type, String one, String other) {
        if (!encodes) {
            return new Copy<>(value, 0);
        }
        byte[] bytes = encode(value, Math.min(levels.applyAsInt(one), levels.applyAsInt(other)));
        require(bytes.length <= Network.MAX_MESSAGE_BYTES, "a message fits what a socket would carry");
        return new Copy<>((T) Wire.decode(bytes, 0, bytes.length, type), bytes.length);
    }

    private byte[] encode(Object value, int level) {
        try {
            return Wire.encode(value, level);
        } catch (Failure refusal) {
            tooNew.add(refusal.getMessage());
            throw refusal;
        }
    }

    void attach(SimNode node) {
        SimNode earlier = nodes.put(node.name(), node);
        require(earlier == null || !earlier.alive(), "one process to an address");
    }

    void detach(SimNode node) {
        nodes.remove(node.name());
    }

    /** Hands a message to whichever process has the address when it arrives. */
    void send(Message message, Consumer<SimNode> receive, Runnable refused) {
        if (Interception.stops(rules, message, () -> send(message, receive, refused))) {
            return;
        }
        int copies = happens() ? 0 : happens() ? 2 : 1;
        for (int copy = 0; copy < copies; copy++) {
            world.afterNs(drawDelayNs(message) + extraDelay.apply(message).toNanos(), () -> {
                SimNode node =
                        nodes.get(message.answer() ? message.to() : redirects.getOrDefault(message.to(), message.to()));
                if (refusing && node != null && !node.alive()) {
                    refused.run();
                } else if (node != null) {
                    node.run(message.from(), () -> receive.accept(node));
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
}
