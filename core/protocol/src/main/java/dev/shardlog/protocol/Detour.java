package dev.shardlog.protocol;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import org.jspecify.annotations.Nullable;

/**
 * Asks a writer to pass an append on to another writer, which the sender does not reach, and to pass the answers back.
 *
 * @param to the address of a writer in the {@link Routes}. Any other is refused
 * @param append null to learn only whether that writer answers. It may then be the one that is asked
 */
@WireName("writer.detour")
public record Detour(Address to, @Nullable Append append) implements Request<Append.Answers>, Request.FromClient {
    @Override
    public void refuseWhatOnlyNodesMay() {
        if (append != null) {
            append.refuseWhatOnlyNodesMay();
        }
    }
}
