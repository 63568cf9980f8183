/**
 * What is stored: the {@code Keys} of objects, the {@code Table} that each starts with, and the {@code Extents} that
 * tables describe.
 */
package dev.shardlog.objectlog.format;
