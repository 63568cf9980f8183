package dev.shardlog.client.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer of {@code GET /_log/producers}: the names that are registered, and the tokens that own them. */
public record ProducerList(List<String> producers, Map<String, String> owners) {
    /**
     * The answer of {@code PUT /_log/producers/NAME}.
     *
     * @param producer what its requests name
     * @param sequence the last that is wholly in the log, or 0
     * @param pending a later one that is there in part
     */
    public record Taken(
            String producer, long sequence, @Nullable Long pending) {}

    /**
     * The answer of {@code DELETE /_log/producers/NAME}.
     *
     * @param sequence null if it is unknown, after an accepted loss
     * @param pending a request that is left in part
     */
    public record Deleted(
            boolean acknowledged,
            @Nullable Long sequence,
            @Nullable Long pending) {}
}
