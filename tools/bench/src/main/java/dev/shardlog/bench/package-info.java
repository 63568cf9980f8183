/**
 * Runs a scenario against a real cluster, and judges what its clients sent and got back.
 *
 * <p>Start at {@link dev.shardlog.bench.Run}. It reads a {@code scenario}, drives the {@link dev.shardlog.bench.Site}
 * with the {@code load}, and fires the {@code timeline}, whose faults reach the processes through {@code nodes}. Every
 * acknowledgement, record and get goes to the {@code verdict}, and every wait to the {@code metrics}. The {@code demo}
 * is one such run, told for a person.
 *
 * <p>Many generators share a run by shard, each as a {@link dev.shardlog.bench.Part}, and their {@link
 * dev.shardlog.bench.Findings} merge into one report.
 *
 * <p>The load and the verdict use only the public client and API. No write is kept: each is a fingerprint, held until
 * its acknowledgement and its record have met.
 */
package dev.shardlog.bench;
