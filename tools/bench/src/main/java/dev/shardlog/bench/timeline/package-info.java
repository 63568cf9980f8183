/**
 * What happens during a run. The {@code Timeline} fires written events and {@code RandomFaults} draws random ones.
 * {@code Switches} carries out the orders, and {@code Faults} the faults, on the nodes that the {@code Picker} finds.
 * {@code Changes} adds and removes nodes, and drains backends, meanwhile.
 */
package dev.shardlog.bench.timeline;
