/**
 * The open-loop load. The {@code Generator} draws writes from the {@code Workload} when they fall due, and a {@code
 * Sender} enters each in the history. {@code Queries} get and search, and a {@code Follower} reads the log.
 */
package dev.shardlog.bench.load;
