/** Takes shards over, and records how far their logs got, so that a takeover notices a lost end. */
package dev.shardlog.writer.takeover;
