package dev.shardlog.runtime;

import java.util.function.Consumer;

/** This node as the rest of the cluster knows it. */
public interface Presence {
    String name();

    /** Names this run of the node. It is drawn at random on each start, and is never 0. */
    long incarnation();

    /** Draws a new incarnation and announces it, as a restart would. */
    void renew();

    /** Sets what the following heartbeats say. */
    void report(Condition condition);

    /** The same node, except that its reports go to {@code reports}, which may change them and pass them on. */
    default Presence reportingTo(Consumer<Condition> reports) {
        return new Presence() {
            @Override
            public String name() {
                return Presence.this.name();
            }

            @Override
            public long incarnation() {
                return Presence.this.incarnation();
            }

            @Override
            public void renew() {
                Presence.this.renew();
            }

            @Override
            public void report(Condition condition) {
                reports.accept(condition);
            }
        };
    }
}
