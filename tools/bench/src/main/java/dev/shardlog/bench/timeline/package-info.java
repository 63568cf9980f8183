/**
 * What happens during a run. The {@code Timeline} fires written events and {@code Mischief} draws random ones. {@code
 * Switches} carries out the orders, and {@code Faults} the faults, on the nodes that the {@code Picker} finds.
 */
package dev.shardlog.bench.timeline;
