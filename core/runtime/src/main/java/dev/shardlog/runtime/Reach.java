package dev.shardlog.runtime;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A writer's account of what it can reach, by which the metadata leader decides who may own a shard.
 *
 * @param contacts by backend
 * @param missed the servers and writers that are up, and do not answer it
 * @param distrusted the backends that it does not trust, if it waits for nothing else
 * @param cannotAppend whether its appends fail on every backend that shards may use, or on one that a takeover would need
 */
public record Reach(Map<String, Contact> contacts, List<String> missed, List<String> distrusted, boolean cannotAppend) {
    /** That of any node but a writer. */
    public static final Reach NONE = new Reach(Map.of(), List.of(), List.of(), false);

    /**
     * How the links to one backend's servers stand.
     *
     * @param silentMillis since enough of the servers last answered; since the writer's start if they never have
     * @param unbrokenMillis for how long they had been answering by then
     */
    public record Contact(long silentMillis, long unbrokenMillis) {
        private static final Contact NEVER = new Contact(0, 0);

        public Duration silence() {
            return Duration.ofMillis(silentMillis);
        }

        public Duration unbroken() {
            return Duration.ofMillis(unbrokenMillis);
        }

        /** Whether the servers have answered within this time. */
        public boolean isWithin(Duration limit) {
            return unbrokenMillis > 0 && silence().compareTo(limit) < 0;
        }
    }

    public Contact contactWith(String backend) {
        return contacts.getOrDefault(backend, Contact.NEVER);
    }
}
