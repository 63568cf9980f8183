/** What a hit shows besides its source: highlights, the values of columns, the names of its queries, and why it scores so. */
package dev.shardlog.index.details;
