package dev.shardlog.metadata;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.EraCommand;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.cluster.feed.MetadataProtocol.Refusal;
import dev.shardlog.cluster.feed.MetadataProtocol.Stamp;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.runtime.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's rules for a command: whether it may act, and what it changes. They run once, and only here. */
record Decider(Release release, int sessionCapacity) {
    private static final int MAX_REASON_CHARS = 1000;

    private static final Refusal OVERTAKEN =
            new Refusal(Failure.Kind.RETRYABLE, "another order came first, and nothing was changed", true);
    private static final Refusal TOO_LATE =
            new Refusal(Failure.Kind.UNKNOWN, "the metadata store no longer remembers whether this was done", false);

    /** The answer holds once the decision is committed. */
    record Ruling(
            Decision decision,
            ReplicatedState after,
            @Nullable Refusal refusal) {}

    /** Decides a command that will follow {@code before} in the log. Only the leader's own commands have no stamp. */
    Ruling decide(ReplicatedState before, long era, Command command, @Nullable Stamp stamp) {
        Sessions sessions = before.sessions();
        if (stamp != null) {
            Sessions.Verdict first = sessions.verdictOf(stamp);
            if (first != null || sessions.isTooLate(stamp)) {
                return new Ruling(Decision.NOTHING, before, first == null ? TOO_LATE : first.refusal());
            }
        }
        Patch.Step step = null;
        Refusal refusal = null;
        try {
            step = apply(before.checked(), era, command);
        } catch (RuntimeException refused) {
            refusal = refusal(command, refused);
        }
        List<String> overtaken = List.of();
        if (refusal == null && command instanceof Command.Ordered order) {
            if (sessions.isOvertaken(order)) {
                step = null;
                refusal = OVERTAKEN;
            } else {
                overtaken = order.subjects().overtakes();
            }
        }
        List<Long> forgotten = sessions.toForget(sessionCapacity);
        Sessions.Receipt receipt =
                stamp == null ? null : new Sessions.Receipt(stamp, new Sessions.Verdict(refusal), overtaken, forgotten);
        if (step == null && !forgotten.isEmpty()) {
            // The horizon may pass this version, and clients must be able to learn of one beyond it.
            step = Patch.between(
                    before.checked(), before.state().apply(new EraCommand.InEra(era, Command.Put.NOTHING)));
        }
        Decision decision = new Decision(step == null ? null : step.patch(), receipt);
        return new Ruling(decision, before.after(decision, step == null ? before.checked() : step.after()), refusal);
    }

    private Patch.Step apply(CheckedState before, long era, Command command) {
        release.requireAllowed(command, before.state());
        ClusterState after = before.state().apply(new EraCommand.InEra(era, command));
        if (after.format() > release.format()) {
            throw Failure.conflict(
                    "the metadata leader knows formats up to " + release.format() + "; upgrade it first");
        }
        Patch.Step step = Patch.between(before, after);
        int bytes = step.patch().rows().length;
        if (bytes > MetadataProtocol.MAX_PATCH_BYTES) {
            throw new Failure(
                    Failure.Kind.TOO_LARGE,
                    "a change of " + bytes + " bytes passes the limit of " + MetadataProtocol.MAX_PATCH_BYTES);
        }
        return step;
    }

    /** A command's bug fails that command, and not the leader. */
    private static Refusal refusal(Command command, RuntimeException cause) {
        Failure failure = cause instanceof Failure expected
                ? expected
                : Failure.invalid("a " + command.getClass().getSimpleName() + " command cannot be applied: " + cause);
        String reason = failure.getMessage();
        return new Refusal(
                failure.kind(),
                reason.codePoints()
                        .limit(MAX_REASON_CHARS)
                        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                        .toString(),
                false);
    }
}
