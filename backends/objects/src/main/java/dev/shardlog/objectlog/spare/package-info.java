/** Copies the brokers' log to the bucket, for a recovery that has lost them, and so that they can drop old segments. */
package dev.shardlog.objectlog.spare;
