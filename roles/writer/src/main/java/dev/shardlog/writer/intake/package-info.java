/** Takes appends in, within bounds on memory and time, and answers them. Start at {@code Intake}. */
package dev.shardlog.writer.intake;
