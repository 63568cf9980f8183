package dev.shardlog.broker;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/**
 * Gives a broker joined blocks that another one holds. It passes seals and incarnations, since it confirms no append.
 *
 * @param broker where the copy is to lie. Another that has come to listen at its address refuses
 */
@WireName("broker.repair-blocks")
public record RepairBlocks(String broker, byte[] blocks) implements Request<Done>, Request.CarriesLog {}
