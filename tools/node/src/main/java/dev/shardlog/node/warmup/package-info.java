/**
 * Runs a node's request paths before the first real request does, on a private cluster that lives in the process for a
 * few seconds. It opens no socket or file, and shares nothing with the real cluster but compiled code. Start at {@link
 * dev.shardlog.node.warmup.WarmUp}.
 */
package dev.shardlog.node.warmup;
