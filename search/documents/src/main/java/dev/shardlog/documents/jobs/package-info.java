/** What the metadata keeps of restores, reindexes and reloads. Gateways run them, and writers keep other writes from their indexes. */
package dev.shardlog.documents.jobs;
