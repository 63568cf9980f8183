/** What the parts of one indexer share: its tuning, its folders and its heap. */
package dev.shardlog.indexer.resources;
