/** The processes of a cluster that a run has started. A {@code BenchNode} knows which faults are being done to it. */
package dev.shardlog.bench.nodes;
