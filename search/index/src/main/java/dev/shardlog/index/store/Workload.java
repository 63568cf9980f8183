package dev.shardlog.index.store;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Amendment;
import dev.shardlog.documents.writes.LiveValues;
import dev.shardlog.documents.writes.ParsedSource;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Tries what a store's writes would take to index, and keeps the totals by which its writer shares its time. It is for that thread. */
public final class Workload {
    /** About a third of a second's work. So much {@linkplain #excess excess} may keep other indexes waiting. */
    public static final long MOST_EXCESS = 128_000_000;

    /** A patch of text has its whole document analysed. That must not make a feed of new titles for usual products costly. */
    private static final long USUAL_BYTES_PER_PATCH_BYTE = 16;

    private final PendingDocuments pending;
    private long steps;
    private long buildingSteps;
    private long excess;

    /** A write is tried and then applied, and the second step need not try it again. */
    private byte @Nullable [] triedSource;

    private @Nullable Cost triedCost;
    private @Nullable Amendment lightAmendment;

    Workload(PendingDocuments pending) {
        this.pending = pending;
    }

    /** Those that trying has taken so far. */
    public long steps() {
        return steps;
    }

    /** The part of them, and of the excess, that went into building analysers. */
    public long buildingSteps() {
        return buildingSteps;
    }

    /** By how many steps the writes that it has tried pass what is usual for their size, in all. Most lower it. */
    public long excess() {
        return excess;
    }

    /** Whether the pending documents have as much excess as they should. */
    public boolean isBacklogged() {
        return pending.excess() >= MOST_EXCESS;
    }

    private Cost noted(TermMaker maker, long sourceBytes) {
        Cost cost = maker.cost();
        steps += cost.steps() + cost.buildingSteps();
        buildingSteps += cost.buildingSteps();
        excess += cost.excess(sourceBytes);
        return cost;
    }

    /** See {@link dev.shardlog.documents.writes.Documents#tryIndexing}. */
    @Nullable
    String tryIndexing(Mapping mapping, byte[] source, @Nullable ParsedSource parsed, int writeBytes, boolean strict) {
        TermMaker maker =
                TermMaker.tried(mapping, source, parsed, strict ? TermMaker.Bounds.LIMIT : TermMaker.Bounds.APPLIED);
        triedSource = source;
        triedCost = noted(maker, Math.min(source.length, USUAL_BYTES_PER_PATCH_BYTE * writeBytes));
        return strict ? maker.loss() : null;
    }

    /** Null unless this very source was the last to be tried. */
    @SuppressWarnings("ReferenceEquality") // Equal bytes may belong to another index.
    @Nullable
    Cost costOf(byte[] source) {
        return source == triedSource ? triedCost : null;
    }

    /** See {@link dev.shardlog.documents.writes.Documents#isLight}. */
    boolean isLight(Mapping mapping, Amendment amendment, int patchBytes) throws IOException {
        TermMaker maker = new TermMaker(mapping, TermMaker.Bounds.LIMIT, TermMaker.Output.NOWHERE);
        amendment.changes().tell(new LiveValues.Sink() {
            @Override
            public void keyword(String path, Field field, String term) {
                maker.keyword(path, field, term);
            }

            @Override
            public void number(String path, Field field, long value) {
                maker.number(path, field, value);
            }

            @Override
            public void changed(String path, Field field) {}
        });
        boolean light = noted(maker, patchBytes).isLightFor(patchBytes) && maker.loss() == null;
        lightAmendment = light ? amendment : null;
        return light;
    }

    boolean wasLight(Amendment amendment) {
        return amendment.equals(lightAmendment);
    }
}
