/** What lets a gateway work out the scores of hits that indexers have chosen by their own statistics. */
package dev.shardlog.query.scores;
