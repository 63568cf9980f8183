/** What the state and the nodes' heartbeats say about the cluster's condition. Nothing here changes the state. */
package dev.shardlog.cluster.status;
