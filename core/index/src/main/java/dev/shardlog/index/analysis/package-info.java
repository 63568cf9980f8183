/**
 * Builds Lucene's analysers from the recipes in a mapping, with OpenSearch's names and defaults. An analyser reads no file and no
 * clock, and gives up a text that it cannot analyse, so every replica and every replay makes the same words.
 */
package dev.shardlog.index.analysis;
