/** Measures the backends from this writer, and judges which to leave. Start at {@code Fallback}. */
package dev.shardlog.writer.health;
