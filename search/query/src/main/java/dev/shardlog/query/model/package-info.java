/**
 * What the sections of a search share: columns and their keys, orders, filters of sources, statistics, and memory.
 */
package dev.shardlog.query.model;
