/**
 * Chooses the first hits of a search ({@code TopHits}), and then reads them ({@code HitFetcher}).
 */
package dev.shardlog.index.hits;
