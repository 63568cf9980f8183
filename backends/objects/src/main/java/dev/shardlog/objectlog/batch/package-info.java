/** Blocks in a service's memory, before and just after their upload. */
package dev.shardlog.objectlog.batch;
