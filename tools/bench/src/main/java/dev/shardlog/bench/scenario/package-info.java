/**
 * Scenario files. {@code ScenarioFile} reads a {@code Scenario} strictly, with its {@code Event}s and a limit for each
 * {@code Metric}.
 */
package dev.shardlog.bench.scenario;
