/**
 * How endpoints reach the cluster. {@code ClusterCalls} is all that they need of other nodes, and {@code NetworkCalls}
 * is its real form. The {@code Surveyor} asks how things are within a fixed time, and {@code Operators} signs and
 * commits commands.
 */
package dev.shardlog.gateway.calls;
