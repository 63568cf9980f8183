/**
 * The files that describe a node: its {@code NodeConfig} and its {@code Secrets}. A {@code Blueprint} creates those of
 * a new cluster, from {@code ClusterOptions} or a {@code Description}, and a {@code Newcomer} those of one more node.
 * The {@code Authority} signs their certificates.
 */
package dev.shardlog.node.config;
