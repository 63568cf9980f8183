/** Keeps a spare copy of the brokers' log in the bucket, for a recovery that has lost them. */
package dev.shardlog.objectlog.spare;
