/**
 * Judges a run by each {@code Promise}. A shard's {@code Ledger} holds its acknowledgements against its log, and its
 * {@code Replay} holds gets against a model. The {@code Auditor} feeds both, and the {@code Verdict} counts what broke.
 */
package dev.shardlog.bench.verdict;
