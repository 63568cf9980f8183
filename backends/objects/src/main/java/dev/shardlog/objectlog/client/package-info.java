/**
 * A writer's or reader's links to the services. Each {@code ServiceLink} batches the blocks of its
 * {@code ObjectAppender}s.
 */
package dev.shardlog.objectlog.client;
