/**
 * The HTTP API. A gateway keeps no state, so every writer and indexer runs one and any of them gives the same answers.
 *
 * <p>Start at {@link dev.shardlog.gateway.Gateway}, which holds the table of routes. Each group of endpoints has a file
 * of its own, and reaches the cluster through the metadata, {@link dev.shardlog.gateway.ClusterCalls} or the search
 * client. An endpoint refuses by throwing a {@link dev.shardlog.runtime.Failure}, which becomes a status in one place.
 *
 * <p>A write of OpenSearch's API is parsed into an {@link dev.shardlog.gateway.Action}, and
 * {@link dev.shardlog.gateway.ActionWriter} numbers it, logs it and finds out what it did.
 *
 * <p>Endpoints run on the gateway's own loop, so HTTP never delays a node's log. Work that grows with a body goes
 * through {@link dev.shardlog.gateway.Offload}. For health, {@link dev.shardlog.gateway.Surveyor} gathers the facts
 * within a fixed time, and {@link dev.shardlog.gateway.Diagnosis} judges them.
 */
package dev.shardlog.gateway;
