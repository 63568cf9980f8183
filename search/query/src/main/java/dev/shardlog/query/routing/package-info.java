/** Decides where a read goes, and what it must reflect. {@code ReplicaSelector} chooses and hedges. */
package dev.shardlog.query.routing;
