/**
 * The main job, told for a person. {@code Demo} runs a scenario on the {@code Shop} or a {@code GivenCatalog}, and
 * draws a {@code Plot}.
 */
package dev.shardlog.bench.demo;
