/**
 * The coordinator role. It keeps no state: each round compares the metadata with what it should be, and proposes the
 * difference as commands that carry their own conditions. So a crash, a rerun or two coordinators at once all converge.
 */
package dev.shardlog.coordinator;
