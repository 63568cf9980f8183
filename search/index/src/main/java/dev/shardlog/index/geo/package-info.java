/** Filters and measures the points of {@code geo_point} fields, which lie in columns of numbers. */
package dev.shardlog.index.geo;
