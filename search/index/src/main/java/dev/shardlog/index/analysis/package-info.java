/**
 * Builds Lucene's analysers from the recipes in a mapping, with OpenSearch's names and defaults. An analyser reads no file and no
 * clock, and refuses a text that it cannot analyse whole, so every replica and every replay makes the same words and verdicts.
 */
package dev.shardlog.index.analysis;
