package dev.shardlog.documents.writes;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Growth;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.Retirement;
import dev.shardlog.documents.mapping.Shortages;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Failure;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What waiting writes need of the metadata, as one command. A document's fields go in only if the whole document fits the
 * mapping that the command makes, so one that is going to be rejected decides no type.
 */
final class Proposal {
    /** Where a write stands among those of its shard that wait. */
    enum Place {
        /** It is its turn. */
        FIRST,
        /** It comes later, and is sure to need its fields. */
        SURE,
        /** Whether it needs them depends on the writes before it. */
        UNSURE
    }

    private final Documents documents;
    private final ClusterState state;
    private final Growth growth;
    private final Precedence precedence;

    /** The indexes whose next field only a write's turn can show. No later write may choose a type before it. */
    private final Set<String> undecided = new HashSet<>();

    private Command.@Nullable Put deletion;

    Proposal(Documents documents, ClusterState state, Precedence precedence) {
        this.documents = documents;
        this.precedence = precedence;
        this.state = state;
        this.growth = new Growth(state);
    }

    /**
     * Adds the index, if {@code mapping} is null, and the fields of {@code json}, if that is not. What only this command has
     * no room for, or what yields to an earlier write, is left for the next.
     *
     * @return what the cluster has no room for, if anything
     */
    Shortages.@Nullable Kind want(
            String scope, @Nullable Mapping mapping, byte @Nullable [] json, Precedence.Waiting write, Place place) {
        if (growth.isLarge()) {
            return null;
        }
        int rules = write.record().rules();
        Growth.Index index = mapping != null ? growth.extend(mapping) : growth.opened(scope);
        if (index == null) {
            if (!growth.canCreate() || Names.whyNeverCreated(state, scope) != null) {
                return ifLacking(Shortages.Kind.INDEXES, rules);
            }
            index = growth.create(scope);
        }
        Map<String, Field> missing = json == null || (place != Place.FIRST && undecided.contains(scope))
                ? Map.of()
                : missing(index.mapping(), json, rules, place == Place.FIRST);
        if (place == Place.UNSURE
                || (place == Place.SURE
                        && new GrownMapping(index.mapping(), missing).rejects(documents, write.record()))) {
            if (index.mapping().growsBy(missing)) {
                undecided.add(scope);
            }
            return null;
        }
        Capacity taken = growth.after().under(rules);
        if (index.mapping().growsBy(missing) && taken.lacks(Shortages.Kind.FIELDS)) {
            return ifLacking(Shortages.Kind.FIELDS, rules);
        }
        if (index.mapping().growsBy(missing) && !precedence.allows(write, index.mapping(), missing, taken)) {
            return null;
        }
        for (Map.Entry<String, Field> field : missing.entrySet()) {
            if (!growth.isLarge()) {
                index.add(field.getKey(), field.getValue());
            }
        }
        return null;
    }

    /** Whether no earlier write may still choose other types for these fields. */
    boolean mayJudge(Precedence.Waiting write, GrownMapping grown) {
        return precedence.allows(
                write,
                grown.before(),
                grown.missing(),
                growth.after().under(write.record().rules()));
    }

    /**
     * Asks for the deletion that a drop proves, since a recovery may have lost it. The command conflicts if this state is only
     * behind.
     */
    void wantEnd(LogRecord drop) {
        NameChange change = new NameChange(state);
        change.end(drop.write().index());
        String scope = Names.presentScope(state, drop.write().index());
        change.include(new Command.Put(Map.of(), Retirement.once(state, scope, drop.timestamp()), List.of()));
        try {
            deletion = change.command(new ProducerId(drop.timestamp(), state.version()));
        } catch (Failure stillClearing) {
            // An earlier deletion has to finish first, and the drop is tried again.
        }
    }

    static Map<String, Field> missing(Mapping mapping, byte[] json, int rules) {
        return missing(mapping, json, rules, false);
    }

    /** @param judged whether its write is known to wait, so that a part of a point in it has been found to fit */
    private static Map<String, Field> missing(Mapping mapping, byte[] json, int rules, boolean judged) {
        boolean held = rules >= LogRecord.BOUNDED_WRITES_RULES;
        try {
            return Verdicts.ofRecord(() -> judged
                    ? DocumentWalker.checkPatch(mapping, json, rules, held).missing()
                    : DocumentWalker.check(mapping, json, rules, held));
        } catch (Failure rejectedInItsTurn) {
            return Map.of();
        }
    }

    private Shortages.@Nullable Kind ifLacking(Shortages.Kind kind, int rules) {
        return growth.before().under(rules).lacks(kind) ? kind : null;
    }

    void refuse(Shortages.Kind kind, int shard, long from, long to, int rules) {
        growth.refuse(kind, shard, from, to, rules);
    }

    boolean isLarge() {
        return growth.isLarge();
    }

    Command.@Nullable Put command() {
        return growth.isEmpty() ? deletion : growth.command();
    }
}
