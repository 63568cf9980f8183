/**
 * Turns a role and a configuration file into a running process.
 *
 * <p>{@link dev.shardlog.node.Node} claims the data folder and the port, and gives each loop a
 * {@link dev.shardlog.node.Host}: the clocks, network and storage that protocol classes take from outside. One small
 * class in {@code roles} builds each role on it. On SIGTERM a node hands over its work, and flushes nothing: it must survive being killed.
 *
 * <p>{@code config} holds the files that describe a node, and creates a cluster's. {@code local} runs a whole cluster
 * on one machine. {@code warmup} runs a node's request paths before it serves, and {@code faults} imitates failures
 * from inside it.
 */
package dev.shardlog.node;
