package dev.shardlog.documents.writes;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Deletion;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingVersions;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.mapping.Shortages;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides what writes do, given one state of the metadata. A decision rests only on the shard's earlier writes and on what
 * the metadata has settled for good, so every replica makes the same one, whichever state it has. A write that the state
 * cannot decide waits.
 *
 * <p>Only an exception from a step of {@link Verdicts#ofRecord} rejects a write. Any other passes to the caller, with the write
 * undecided.
 */
public final class Effects {
    private static final Outcome NO_DOCUMENT =
            Outcome.refused(Outcome.Kind.REJECTED, "there is no document with this id to change");

    /** That of a write which has reached an index outside its scope. */
    public static final Outcome INDEX_REPLACED = Outcome.refused(
            Outcome.Kind.NO_INDEX, "the index that this request began with has been deleted, or its alias moved");

    /** Trying more sound writes than these takes longer than the commit that it may save. */
    private static final int MOST_BETWEEN_MISFITS = 512;

    private final Documents documents;
    private final SourceParser parser;
    private final Mappings mappings;
    private final IdentityHashMap<Mapping, MappingVersions> histories = new IdentityHashMap<>(1);
    private final ClusterState state;
    private final boolean hasShortages;
    private @Nullable Proposal proposal;

    /** That of the last write, which the next is likely to share. */
    private @Nullable Mapping latest;

    public Effects(Documents documents, Mappings mappings, ClusterState state) {
        this.documents = documents;
        this.parser = documents.parser();
        this.mappings = mappings;
        this.state = state;
        this.hasShortages = Shortages.anyIn(state);
    }

    /** The command that waiting writes need, if {@link ShardEffects#plan} has found any. */
    public Command.@Nullable Put proposal() {
        return proposal == null ? null : proposal.command();
    }

    /** Whether a document that is logged now would wait for the metadata to make its index, or one of its fields. */
    public static boolean needsGrowth(@Nullable Mapping mapping, byte[] doc) {
        return mapping == null
                || !Proposal.missing(mapping, doc, LogRecord.LATEST_RULES).isEmpty();
    }

    /** Whether a write that reaches this scope makes its index, if that is missing. */
    public static boolean createsIndex(Write write, String scope, int rules) {
        return createsIndex(write, scope, rules, false);
    }

    private static boolean createsIndex(Write write, String scope, int rules, boolean validIndex) {
        try {
            Conditions conditions = Conditions.of(write);
            return write.op().isForDocument()
                    && Flaws.of(write, validIndex) == null
                    && !keepsIndexAbsent(write, conditions, rules)
                    && !Conditions.isForAnotherThan(write, scope);
        } catch (Failure rejectedInItsTurn) {
            return false;
        }
    }

    static boolean keepsIndexAbsent(Write write, @Nullable Conditions conditions, int rules) {
        return write.op() == Op.DELETE
                && (conditions == null
                        ? rules >= LogRecord.IDLE_DELETE_RULES
                        : conditions.has(Conditions.KEEP_ABSENT) && !conditions.has(Conditions.OR_CREATE));
    }

    private @Nullable Mapping mappingOf(String scope) {
        if (latest == null || !latest.index().equals(scope)) {
            latest = mappings.find(state, scope);
        }
        return latest;
    }

    private Shortages shortages(Shortages.Kind kind, int shard) {
        return hasShortages ? Shortages.of(state, kind, shard) : Shortages.EMPTY;
    }

    public ShardEffects of(Notes notes) {
        return new ShardEffects(notes);
    }

    /** The writes of one shard. */
    public final class ShardEffects {
        private final Notes notes;
        private final Doubts doubts;
        private final Shortages ofIndexes;
        private final Shortages ofFields;
        private final Map<String, Mapping> pastMappings = new HashMap<>();
        /** What the write that waits has to fit, if it got that far. */
        private byte @Nullable [] unmapped;

        /** In its place, what rejects that write, if it is a misfit. */
        private @Nullable GrownMapping misfitted;

        private long misfitAt = -1;
        private long turnAt = -1;

        private ShardEffects(Notes notes) {
            this.notes = notes;
            this.doubts = new Doubts(notes);
            this.ofIndexes = shortages(Shortages.Kind.INDEXES, notes.shard());
            this.ofFields = shortages(Shortages.Kind.FIELDS, notes.shard());
        }

        /** Null, with nothing of it applied, if the write has to wait for the metadata. */
        public @Nullable Outcome apply(LogRecord record) throws IOException {
            notes.advance(record.runningMicros());
            turnAt = record.position();
            return apply(record, null);
        }

        /**
         * Applies a write before its turn, which needs all earlier writes to its document applied, and its shard far from full. Null
         * also if the write depends on more than its document. No note is swept, since a write that waits may need it.
         *
         * @param later takes its rejection, if any, which has to be given to {@link #finish}
         */
        public @Nullable Outcome applyEarly(LogRecord record, Consumer<Rejection> later) throws IOException {
            notes.expectDeletions(record.runningMicros());
            unmapped = null;
            if (record.write().op() == Op.DROP && record.rules() > LogRecord.FIRST_RULES) {
                return dropEarly(record.write());
            }
            return needsItsTurn(record) ? null : apply(record, later);
        }

        /** It needs every earlier write to its index applied. */
        private @Nullable Outcome dropEarly(Write drop) throws IOException {
            String scope = notes.scopeOf(drop.index());
            if (scope == null || Flaws.of(drop, true) != null) {
                return null;
            }
            int generation = Drops.generationOf(drop);
            if (generation != Names.generationOf(scope)
                    || generation >= Names.of(state, drop.index()).generation()) {
                return null;
            }
            notes.end(drop.index(), generation);
            mappings.noteDrop(drop.index(), generation);
            return Outcome.ACCEPTED;
        }

        private static boolean needsItsTurn(LogRecord record) {
            return record.write().op() == Op.DROP || record.rules() == LogRecord.FIRST_RULES;
        }

        /** Whether what a write waits for may be {@linkplain #plan planned} before its turn. A shortage is declared only in turn. */
        public boolean mayPlanEarly(LogRecord record) {
            return !needsItsTurn(record)
                    && record.position() != misfitAt
                    && EnumSet.allOf(Shortages.Kind.class).stream().noneMatch(Capacity.of(state)::lacks);
        }

        /** Call in the turn of a write that was {@linkplain #applyEarly applied early}. */
        public void finish(LogRecord record, @Nullable Rejection rejection) throws IOException {
            notes.advance(record.runningMicros());
            notes.expectDeletions(record.runningMicros());
            if (record.write().op() == Op.DROP) {
                notes.rejections().forget(Names.scope(record.write().index(), Drops.generationOf(record.write())));
            }
            if (rejection != null) {
                notes.rejections()
                        .add(
                                record.position(),
                                rejection.index(),
                                record.write().id(),
                                rejection.reason());
            }
        }

        private @Nullable Outcome apply(LogRecord record, @Nullable Consumer<Rejection> later) throws IOException {
            Turn turn;
            try {
                turn = Turn.of(record);
            } catch (Failure malformed) {
                return noted(new Turn(record, null), scopeOfFlawed(record), rejected(malformed), later);
            }
            String scope = notes.scopeOf(record.write().index());
            String flaw = Flaws.of(record.write(), scope != null);
            if (scope == null || flaw != null) {
                return noted(
                        turn,
                        scopeOfFlawed(record),
                        Outcome.refused(Outcome.Kind.REJECTED, String.valueOf(flaw)),
                        later);
            }
            Outcome outcome = decide(turn, scope);
            return outcome == null ? null : noted(turn, scope, outcome, later);
        }

        /** The scope whose drop forgets such a write's rejection. Earlier rules had the name's first, and replicas must agree. */
        private String scopeOfFlawed(LogRecord record) throws IOException {
            String name = record.write().index();
            String scope = record.rules() >= LogRecord.SCOPED_WRITES_RULES ? notes.scopeOf(name) : null;
            return scope == null ? name : scope;
        }

        /** Whether the next write is to a deleted index whose mapping has gone, so that what it once did cannot be told. */
        public boolean isForgotten(Write write) throws IOException {
            String scope = write.op().isForDocument() && !write.isOrphaned() ? notes.scopeOf(write.index()) : null;
            return scope != null
                    && mappingOf(scope) == null
                    && Names.generationOf(scope)
                            < Names.of(state, write.index()).generation();
        }

        /** Ends the generations whose drops may have lain in a gap, which ends at this position. */
        public void crossGap(long to) throws IOException {
            for (Deletion deletion : Deletion.all(state).values()) {
                if (deletion.positions()[notes.shard()] < to) {
                    for (Map.Entry<String, Integer> ended :
                            deletion.generations().entrySet()) {
                        drop(ended.getKey(), ended.getValue());
                    }
                }
            }
        }

        private void drop(String name, int generation) throws IOException {
            notes.drop(name, generation);
            mappings.noteDrop(name, generation);
        }

        /** A write that asks something has a sender who hears its outcome. Any other was acknowledged. */
        private Outcome noted(Turn turn, String scope, Outcome outcome, @Nullable Consumer<Rejection> later)
                throws IOException {
            if (turn.has(Conditions.KEYED)) {
                notes.rememberOutcome(turn.record(), outcome);
            }
            if (outcome.kind() == Outcome.Kind.CONFLICT) {
                doubts.remember(scope, turn.record());
            }
            Op op = turn.write().op();
            if (outcome.declines(op) && op.isForDocument() && turn.isUnattended()) {
                long position = turn.record().position();
                String reason = (outcome.isRefusal() ? outcome : NO_DOCUMENT).reason();
                if (later == null) {
                    notes.rejections().add(position, scope, turn.write().id(), reason);
                } else {
                    later.accept(new Rejection(
                            notes.shard(), position, scope, turn.write().id(), reason));
                }
            }
            return outcome;
        }

        private @Nullable Outcome decide(Turn turn, String scope) throws IOException {
            Write write = turn.write();
            if (!write.op().isForDocument()) {
                if (write.op() == Op.DROP) {
                    int generation = Drops.generationOf(write);
                    if (generation >= Names.of(state, write.index()).generation()) {
                        return null;
                    }
                    drop(write.index(), generation);
                }
                return Outcome.ACCEPTED;
            }
            if (Conditions.isForAnotherThan(write, scope)) {
                return INDEX_REPLACED;
            }
            long asOf = ofIndexes.asOf(turn.record().position());
            if (asOf != Shortages.NONE && !Mappings.existed(state, scope, asOf)) {
                return Outcome.refused(Outcome.Kind.REJECTED, Shortages.OF_INDEXES);
            }
            Mapping mapping = mappingOf(scope);
            if (mapping != null) {
                // A later mapping may have fields that a later shortage keeps from this write.
                return mapping.version() > state.version() ? null : change(mapping, turn);
            }
            // With no document to delete, it does the same whether or not another replica knows of the index.
            if (turn.keepsIndexAbsent() && documents.locate(scope, write.id()) == null) {
                return change(new Mapping(scope, 0, Map.of()), turn);
            }
            // Any other write waits for the index.
            String never = Names.whyNeverCreated(state, scope);
            return never == null ? null : Outcome.refused(Outcome.Kind.NO_INDEX, never);
        }

        private @Nullable Outcome change(Mapping mapping, Turn turn) throws IOException {
            Write write = turn.write();
            Conditions conditions = turn.conditions();
            long position = turn.record().position();
            StoredDocument old = documents.locate(mapping.index(), write.id());
            LogRecord earlier = doubts.provedBy(mapping.index(), turn.record(), conditions, old);
            if (earlier != null) {
                if (change(mapping, new Turn(earlier, null)) == null) {
                    return null;
                }
                notes.doubts().settle(earlier.position());
                old = documents.locate(mapping.index(), write.id());
            }
            boolean whole = turn.givesWholeDocument(old);
            if (old == null && !whole && write.op() != Op.DELETE) {
                return conditions == null
                        ? NO_DOCUMENT
                        : turn.outcome(Outcome.Kind.NOT_FOUND, 0, position, Outcome.NO_DETAIL);
            }
            long before = versionBefore(mapping.index(), turn, old);
            if (before < 0 && !whole && conditions == null) {
                return Outcome.ACCEPTED; // A plain delete, with no version to keep.
            }
            String conflict = conditions == null ? null : conditions.conflict(write.index(), old, before);
            Outcome conflicted = conflict == null
                    ? null
                    : Outcome.refused(Outcome.Kind.CONFLICT, "[" + write.id() + "]: version conflict, " + conflict);
            // As in OpenSearch, a whole document is mapped first. Else a newer mapping could turn a conflict into a
            // misfit.
            if (conflicted != null && !whole) {
                return conflicted;
            }
            long version = conditions == null ? Conditions.nextVersion(before) : conditions.versionAfter(before);
            if (write.op() == Op.DELETE && !whole) {
                return delete(mapping, turn, old != null, version);
            }
            if (old == null && turn.record().rules() > LogRecord.FIRST_RULES && documents.isFull(notes.shard())) {
                return Outcome.refused(
                        Outcome.Kind.REJECTED, "shard " + notes.shard() + " holds as many documents as it can");
            }
            long asOf = ofFields.asOf(position);
            Mapping usable = asOf == Shortages.NONE
                    ? mapping
                    : pastMappings.computeIfAbsent(
                            asOf + "/" + mapping.index(), key -> Mappings.asOf(state, mapping, asOf));
            StoredDocument patched = whole ? null : old;
            Amendment amendment = patched == null || turn.has(Conditions.WITH_SOURCE)
                    ? null
                    : Edit.ofSkeleton(parser, usable, turn.record(), conditions, patched);
            boolean limited = turn.record().rules() >= LogRecord.BOUNDED_WRITES_RULES;
            if (amendment != null && (documents.isLight(usable, amendment, write.doc().length) || !limited)) {
                documents.amend(mapping, write.id(), version, position, amendment);
                return turn.outcome(Outcome.Kind.UPDATED, version, position, Outcome.NO_DETAIL);
            }
            byte[] source = patched == null ? null : patched.whole().source();
            Edit edit;
            boolean isGuess = false;
            try {
                edit = Verdicts.ofRecord(() -> Edit.of(parser, usable, turn.record(), conditions, source));
            } catch (Failure refused) {
                edit = new EarlierVerdicts(
                                () -> histories.computeIfAbsent(usable, latest -> new MappingVersions(state, latest)),
                                usable,
                                turn.record(),
                                conditions)
                        .edit(refused, old, source);
                if (edit == null) {
                    return rejected(refused);
                }
                isGuess = true;
            }
            if (!edit.missing().isEmpty()) {
                GrownMapping grown = new GrownMapping(usable, edit.missing());
                String misfit = grown.whyRejects(documents, turn.record(), conditions, source, conflicted != null);
                if (asOf != Shortages.NONE && usable.growsBy(edit.missing())) {
                    return Outcome.refused(
                            Outcome.Kind.REJECTED, misfit == null ? ofFields.whyNoFields(position) : misfit);
                }
                unmapped = misfit == null ? edit.checked() : null;
                misfitted = misfit == null ? null : grown;
                misfitAt = misfit == null ? -1 : position;
                return null;
            }
            if (conflicted != null) {
                return conflicted;
            }
            if (edit.source() == null) {
                StoredDocument same = requireNonNull(old);
                return turn.outcome(Outcome.Kind.NOOP, same.version(), same.seqNo(), requireNonNull(source));
            }
            String unindexable =
                    new Admission(documents, usable, turn.record()).whyNot(conditions, source, edit.source());
            if (unindexable != null) {
                return Outcome.refused(Outcome.Kind.REJECTED, unindexable);
            }
            if (isGuess) {
                notes.doubts().addGuess(position, mapping.index(), write.id());
            }
            documents.put(
                    notes.shard(), mapping, write.id(), new Document(write.id(), version, position, edit.source()));
            return turn.outcome(
                    old == null ? Outcome.Kind.CREATED : Outcome.Kind.UPDATED, version, position, edit.source());
        }

        private long versionBefore(String scope, Turn turn, @Nullable StoredDocument old) throws IOException {
            if (old != null) {
                return old.version();
            }
            return turn.sharesDeletions()
                    ? notes.deletedVersion(
                            scope, turn.write().id(), turn.record().runningMicros())
                    : -1;
        }

        /** With conditions, even an absent document's deletion is remembered, so that an older version cannot follow it. */
        private Outcome delete(Mapping mapping, Turn turn, boolean exists, long version) throws IOException {
            LogRecord record = turn.record();
            if (exists && turn.conditions() != null && turn.conditions().check() == Conditions.Check.MERGED) {
                return Outcome.ACCEPTED;
            }
            if (exists) {
                documents.put(notes.shard(), mapping, record.write().id(), null);
            }
            if (turn.sharesDeletions()) {
                notes.rememberDeletion(mapping.index(), record.write().id(), version, record.runningMicros());
            }
            if (!exists && turn.conditions() != null && turn.keepsIndexAbsent()) {
                return Outcome.absentFrom(Names.generationOf(mapping.index()), version);
            }
            return turn.outcome(
                    exists ? Outcome.Kind.DELETED : Outcome.Kind.NOT_FOUND,
                    version,
                    record.position(),
                    Outcome.NO_DETAIL);
        }

        /**
         * Gathers what the first of these records waits for, and what the others are sure to need, so that one commit
         * serves many writes.
         */
        public void plan(List<LogRecord> records, Precedence precedence) throws IOException {
            Proposal all = proposal != null ? proposal : new Proposal(documents, state, precedence);
            proposal = all;
            if (records.getFirst().write().op() == Op.DROP) {
                all.wantEnd(records.getFirst());
            }
            Set<Shortages.Kind> lacking = EnumSet.noneOf(Shortages.Kind.class);
            Set<String> touched = new HashSet<>();
            long from = records.getFirst().position();
            if (from == misfitAt && from == turnAt) {
                planRejection(all, requireNonNull(misfitted), records);
                return;
            }
            for (LogRecord record : records) {
                Write write = record.write();
                if (write.op() == Op.DROP || all.isLarge()) {
                    break;
                }
                String scope = notes.scopeOf(write.index());
                if (scope == null || !createsIndex(write, scope, record.rules(), true)) {
                    continue;
                }
                Mapping mapping = mappings.find(state, scope);
                if (mapping != null && mapping.version() > state.version()) {
                    break;
                }
                boolean first = touched.add(scope + "/" + write.id());
                if (mapping == null && ofIndexes.asOf(record.position()) != Shortages.NONE) {
                    continue;
                }
                Precedence.Waiting waiting = new Precedence.Waiting(notes.shard(), record, records.getLast());
                Shortages.Kind kind;
                if (record.position() == from && unmapped != null) {
                    kind = all.want(scope, mapping, unmapped, waiting, Proposal.Place.FIRST);
                } else {
                    boolean mayGrow = write.op() != Op.DELETE && ofFields.asOf(record.position()) == Shortages.NONE;
                    Proposal.Place place =
                            isSureToBeMapped(scope, record, first) ? Proposal.Place.SURE : Proposal.Place.UNSURE;
                    byte[] doc = place == Proposal.Place.SURE
                            ? Conditions.wholeDocument(write, Conditions.of(write))
                            : write.doc();
                    kind = all.want(scope, mapping, mayGrow ? doc : null, waiting, place);
                }
                if (kind != null && record.position() == from) {
                    lacking.add(kind);
                }
            }
            lacking.forEach(kind -> all.refuse(
                    kind,
                    notes.shard(),
                    from,
                    records.getLast().position() + 1,
                    records.getFirst().rules()));
        }

        /**
         * Keeps all later fields from the first record, which is a misfit, and from the next ones that lose nothing by that. Whether
         * one needs a field may depend on those before it, so they are tried in order.
         */
        private void planRejection(Proposal all, GrownMapping grown, List<LogRecord> records) throws IOException {
            LogRecord first = records.getFirst();
            if (!all.mayJudge(new Precedence.Waiting(notes.shard(), first, records.getLast()), grown)) {
                return;
            }
            TrialDocuments tried = new TrialDocuments(documents);
            long to = first.position() + 1;
            ShardEffects trial = new Effects(tried, mappings, state).of(new Notes(tried, notes.shard(), to));
            for (int i = 1; i < records.size() && tried.mayGoOn(notes.shard()); i++) {
                LogRecord next = records.get(i);
                if (next.position() != first.position() + i
                        || next.position() - to > MOST_BETWEEN_MISFITS
                        || needsItsTurn(next)) {
                    break;
                }
                trial.notes.advance(next.runningMicros());
                if (trial.apply(next, rejection -> {}) == null) {
                    Precedence.Waiting waiting = new Precedence.Waiting(notes.shard(), next, records.getLast());
                    if (trial.misfitAt != next.position() || !all.mayJudge(waiting, requireNonNull(trial.misfitted))) {
                        break;
                    }
                    to = next.position() + 1;
                }
            }
            all.refuse(Shortages.Kind.FIELDS, notes.shard(), first.position(), to, first.rules());
        }

        /** Whether a later write gives a whole document, whatever those before it do. */
        private boolean isSureToBeMapped(String scope, LogRecord record, boolean firstOfItsId) throws IOException {
            Turn turn = new Turn(record, Conditions.of(record.write()));
            return turn.write().op() == Op.UPSERT
                    || (firstOfItsId
                            && turn.has(Conditions.OR_CREATE)
                            && documents.locate(scope, turn.write().id()) == null);
        }
    }

    private static Outcome rejected(Failure refused) {
        return Outcome.refused(Outcome.Kind.REJECTED, refused.getMessage());
    }
}
