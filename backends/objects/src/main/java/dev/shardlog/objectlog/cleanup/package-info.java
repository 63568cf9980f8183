/** Deletes what is dead, and packs what lives long. Start at {@code Cleaner}. */
package dev.shardlog.objectlog.cleanup;
