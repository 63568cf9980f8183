/**
 * Commands that ask about a running cluster or give it orders. The cluster carries an order out by itself, so
 * {@code Progress} and {@code Watch} only look on, and are safe to interrupt.
 */
package dev.shardlog.cli.operate;
