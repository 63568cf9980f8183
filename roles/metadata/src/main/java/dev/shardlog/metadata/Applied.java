package dev.shardlog.metadata;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.MetadataProtocol.Refusal;
import dev.shardlog.runtime.Failure;
import org.jspecify.annotations.Nullable;

/** What a command did. After a refusal the state is the one before. */
record Applied(ClusterState state, @Nullable Refusal refusal) {
    /** A command is in the log before it is applied, so one that threw would stop every member, on every start. */
    static Applied of(ClusterState before, Command command) {
        try {
            return new Applied(before.apply(command), null);
        } catch (Failure refused) {
            return new Applied(before, new Refusal(refused.kind(), refused.getMessage()));
        } catch (RuntimeException unexpected) {
            String reason = "a " + command.getClass().getSimpleName() + " command cannot be applied: " + unexpected;
            return new Applied(before, new Refusal(Failure.Kind.INVALID, reason));
        }
    }
}
