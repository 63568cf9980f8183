/** What every part of a service works with: its messages, its tuning, and its queues to the bucket. */
package dev.shardlog.objectlog.service;
