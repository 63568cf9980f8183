/**
 * Runs a node's code before the first real request or switch does, on private clusters that live in the process for some
 * seconds. They open no file, and no socket but an object log's to its own private store. They share nothing with the real cluster
 * but compiled code. Start at {@link dev.shardlog.node.warmup.WarmUp} and {@link dev.shardlog.node.warmup.SwitchDrill}.
 */
package dev.shardlog.node.warmup;
