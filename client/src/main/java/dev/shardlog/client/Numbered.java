package dev.shardlog.client;

import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.protocol.WriteRules;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One request of a producer that numbers its own, and sends one at a time.
 *
 * @param writes they have passed {@link WriteRules}, and may name aliases
 * @param deadlineNs when its sender stops waiting, by the loop's clock
 * @param maySend asked on the loop before each sending of an entry, which waits while it is false
 * @param epoch that of a named producer's holder; 0 for any other producer
 * @param adapter is given each write before its name is resolved
 * @param staysAt the {@link Appended#version} of an earlier part of the same bulk, whose indexes it keeps while it may; or {@link #FIRST}
 */
public record Numbered(
        ProducerId producer,
        long sequence,
        List<Write> writes,
        long deadlineNs,
        Sender sender,
        BooleanSupplier maySend,
        long epoch,
        Adapter adapter,
        long staysAt) {
    public static final long FIRST = Long.MAX_VALUE;

    /** Fits a write to a version of the aliases. Every copy of a request has to get the same for one version. Any thread may call. */
    public interface Adapter {
        Adapter NONE = (write, aliases, version) -> write;

        /** @param version that of {@code aliases}, or an earlier one */
        Write adapt(Write write, Aliases aliases, long version);
    }

    public Numbered(
            ProducerId producer,
            long sequence,
            List<Write> writes,
            long deadlineNs,
            Sender sender,
            BooleanSupplier maySend) {
        this(producer, sequence, writes, deadlineNs, sender, maySend, 0);
    }

    public Numbered(
            ProducerId producer,
            long sequence,
            List<Write> writes,
            long deadlineNs,
            Sender sender,
            BooleanSupplier maySend,
            long epoch) {
        this(producer, sequence, writes, deadlineNs, sender, maySend, epoch, Adapter.NONE, FIRST);
    }

    public Numbered(ProducerId producer, long sequence, List<Write> writes, long deadlineNs, Sender sender) {
        this(producer, sequence, writes, deadlineNs, sender, () -> true);
    }

    public static Numbered named(ProducerEpoch holder, long sequence, List<Write> writes, long deadlineNs) {
        return new Numbered(holder.producer(), sequence, writes, deadlineNs, Sender.CLIENT, () -> true, holder.epoch());
    }

    boolean isNamed() {
        return epoch != 0;
    }

    /** Who gave it its number. */
    public enum Sender {
        /** One that may have sent it before, and hears at once of a shard that is overloaded. */
        CLIENT,
        /** The cluster, so that every node gives the same number to a request that is sent again. */
        ANY_NODE,
        /** This node, which sends it only now. */
        THIS_NODE
    }
}
