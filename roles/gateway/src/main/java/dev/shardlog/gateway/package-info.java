/**
 * The HTTP API. A gateway keeps no state, so every writer and indexer runs one and any of them gives the same answers.
 *
 * <p>Start at {@link dev.shardlog.gateway.Gateway}, which checks tokens and holds the table of routes. The endpoints
 * are in three packages: {@code log} appends and reads, {@code documents} speaks OpenSearch's API, and {@code operate}
 * serves operators. They stand on {@code http}, which reads requests and builds answers, and on {@code calls}, which
 * reaches the cluster.
 *
 * <p>An endpoint refuses by throwing a {@link dev.shardlog.runtime.Failure}, which becomes a status in one place.
 * Endpoints run on the gateway's own loop, so HTTP never delays a node's log. Work that grows with a body goes through
 * {@link dev.shardlog.runtime.Offload}.
 */
package dev.shardlog.gateway;
