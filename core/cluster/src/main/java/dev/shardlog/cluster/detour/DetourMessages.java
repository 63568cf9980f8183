package dev.shardlog.cluster.detour;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.WireName;

/** The node in between decodes neither a request nor its answer, so it need not know their types. */
final class DetourMessages {
    private DetourMessages() {}

    /** Answered at once. */
    @WireName("detour.ping")
    record Ping() implements Request<Done> {}

    /** To the node in between, which sends {@code wrapped} on to a member of the cluster. */
    @WireName("detour.forward")
    record Forward(Address to, Wrapped wrapped, long timeoutMillis) implements Request<byte[]> {}

    /** An encoded request under its {@link WireName}. The answer is encoded too, at the same level. */
    @WireName("detour.wrapped")
    record Wrapped(String name, int level, byte[] request) implements Request<byte[]> {
        static Wrapped of(Request<?> request, int level) {
            return new Wrapped(Wire.nameOf(request.getClass()), level, Wire.encode(request, level));
        }
    }
}
