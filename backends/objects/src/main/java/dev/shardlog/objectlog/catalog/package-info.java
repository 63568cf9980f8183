/** Finds what an incarnation has stored, and fences it. Start at {@code BucketScan}. */
package dev.shardlog.objectlog.catalog;
