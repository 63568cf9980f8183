/**
 * Builds Lucene's analysers from the recipes in a mapping, with OpenSearch's names and defaults. An analyser reads no file and no
 * clock, and never fails on a text, so every replica and every replay makes the same words.
 */
package dev.shardlog.index.analysis;
