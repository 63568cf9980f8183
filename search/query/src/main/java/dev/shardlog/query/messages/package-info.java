/** What gateways and indexers say to each other, and how either tells of its load and its failures. */
package dev.shardlog.query.messages;
