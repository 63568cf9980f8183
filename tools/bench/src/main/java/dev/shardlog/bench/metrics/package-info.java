/**
 * A run's measurements. {@code Waits} keeps every wait and {@code Gauges} samples the nodes. {@code Measures} then
 * works out each metric as a {@code Figure}, which merges exactly with those of other generators.
 */
package dev.shardlog.bench.metrics;
