package dev.shardlog.client;

import java.time.Duration;

/**
 * How a producer resends.
 *
 * @param timeout how long an attempt may go unanswered, once its writer has stopped answering those sent before it
 * @param backoff the pause before a first resend; it doubles up to {@code maxBackoff}
 * @param jitter whether each pause is shortened by a random share, up to half
 * @param patience how long a write may stay unacknowledged before the producer fails for good
 * @param bufferBytes the most that may be unacknowledged; a call beyond it is refused
 * @param auditFraction the share of acknowledged entries that are sent again, to check that they get the same answer.
 *     That finds a broken deduplication with no fault needed. It is 0 because it adds traffic and saves no write. Raise
 *     it in tests and benchmarks. Its gain and cost were not measured; journal/producer-table.md has what it checks
 */
public record ProducerOptions(
        Duration timeout,
        Duration backoff,
        Duration maxBackoff,
        boolean jitter,
        Duration patience,
        long bufferBytes,
        double auditFraction) {
    public static final ProducerOptions DEFAULT = new ProducerOptions(
            Duration.ofSeconds(3),
            Duration.ofMillis(20),
            Duration.ofSeconds(1),
            true,
            Duration.ofMinutes(5),
            64 << 20,
            0);

    public ProducerOptions withTimeout(Duration value) {
        return new ProducerOptions(value, backoff, maxBackoff, jitter, patience, bufferBytes, auditFraction);
    }

    public ProducerOptions withBackoff(Duration first, Duration max, boolean random) {
        return new ProducerOptions(timeout, first, max, random, patience, bufferBytes, auditFraction);
    }

    public ProducerOptions withPatience(Duration value) {
        return new ProducerOptions(timeout, backoff, maxBackoff, jitter, value, bufferBytes, auditFraction);
    }

    public ProducerOptions withBufferBytes(long value) {
        return new ProducerOptions(timeout, backoff, maxBackoff, jitter, patience, value, auditFraction);
    }

    public ProducerOptions withAuditFraction(double value) {
        return new ProducerOptions(timeout, backoff, maxBackoff, jitter, patience, bufferBytes, value);
    }
}
