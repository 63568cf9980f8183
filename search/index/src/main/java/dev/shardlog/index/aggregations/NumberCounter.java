package dev.shardlog.index.aggregations;

import static dev.shardlog.index.aggregations.NumberClasses.OTHER;

import dev.shardlog.index.columns.Entries;
import dev.shardlog.index.hits.FieldReader;
import dev.shardlog.index.matching.Window;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongIntHashMap;
import org.jspecify.annotations.Nullable;

/** Counts one thread's share of an aggregation of numbers, by {@link NumberCodes} where a segment has those. */
final class NumberCounter {
    private static final int USUAL_CLASSES = 90;

    private final Counts counts;
    private final Bucketing source;
    private final NumberCodes.Recipe recipe;
    private final List<String> fields;
    private final int[] ofRun = new int[NumberCodes.CODES];
    private final int[] ofPart = new int[NumberCodes.CODES];
    private final byte[] gathered = new byte[Matches.BATCH];

    /** For each class that it has met in any segment: its place by its key, and at that place one of its numbers and its count. */
    private final LongIntHashMap places = new LongIntHashMap(USUAL_CLASSES);

    private final Entries samples = new Entries();
    private final IntArrayList ofClass = new IntArrayList(USUAL_CLASSES);
    private Matches.@Nullable Part anyPart;

    /** The documents of the segment in hand whose values must be read. */
    private final IntArrayList unknown = new IntArrayList();

    NumberCounter(Bucketing source, NumberCodes.Recipe recipe, long documents) {
        this.source = source;
        this.recipe = recipe;
        this.fields = FieldReader.fieldsOf(recipe.index(), recipe.column());
        this.counts = source.newCounts(documents);
    }

    void count(Matches.Part part) throws IOException {
        NumberCodes codes = part.segment().derived(recipe, Bucketing.COST_OF_OPENING + part.count());
        if (codes == null || !codes.isUseful()) {
            source.countByValues(part, counts);
            return;
        }
        source.aggregator().budget.spend(2L * part.count());
        LateChanges late = new LateChanges(part.segment(), fields);
        for (Matches.Run run : part.runs()) {
            count(run, codes, late);
            if (!unknown.isEmpty()) {
                source.countByValues(part.segment(), unknown.sort().buffer, unknown.size(), counts);
                unknown.clear();
            }
        }
        anyPart = part;
        addClasses(codes.classes());
    }

    /** If one of its documents changes meanwhile, it is counted again without that one. */
    private void count(Matches.Run run, NumberCodes codes, LateChanges late) {
        Window window = Window.ofThread();
        int[] changed = changedIn(run, late);
        for (int leftOut = -1; leftOut < changed.length; changed = changedIn(run, late)) {
            leftOut = changed.length;
            unknown.clear();
            unknown.add(changed, 0, changed.length);
            run.into(window);
            if (changed.length > 0) {
                window.remove(window.spare().set(changed, 0, changed.length));
            }
            Arrays.fill(ofRun, 0);
            Planes planes = codes.planes();
            if (run.isDense() && planes != null) {
                planes.count(window, ofRun);
            }
            countListed(window.docs(), window.size(), codes);
        }
        for (int code = 0; code < OTHER; code++) {
            ofPart[code] += ofRun[code];
        }
    }

    /** They rise, and a later call has them all. */
    private static int[] changedIn(Matches.Run run, LateChanges late) {
        IntArrayList docs = new IntArrayList(0);
        late.forEach(run.base(), run.end(), doc -> {
            if (run.contains(doc)) {
                docs.add(doc);
            }
        });
        return docs.size() < 2
                ? docs.toArray()
                : docs.stream().sorted().distinct().toArray();
    }

    private void countListed(int[] docs, int count, NumberCodes codes) {
        for (int from = 0; from < count; from += gathered.length) {
            int size = Math.min(gathered.length, count - from);
            codes.gather(docs, from, size, gathered);
            for (int i = 0; i < size; i++) {
                ofRun[gathered[i] & OTHER]++;
            }
            for (int i = 0; ofRun[OTHER] > 0; i++) {
                if (gathered[i] == (byte) OTHER) {
                    unknown.add(docs[from + i]);
                    ofRun[OTHER]--;
                }
            }
        }
    }

    private void addClasses(NumberClasses classes) {
        ofPart[classes.none()] = 0;
        for (int code = 0; code < OTHER; code++) {
            if (ofPart[code] > 0) {
                int index = places.indexOf(classes.keyOf(code));
                if (places.indexExists(index)) {
                    ofClass.buffer[places.indexGet(index)] += ofPart[code];
                } else {
                    places.indexInsert(index, classes.keyOf(code), ofClass.size());
                    samples.add(ofClass.size(), classes.sampleOf(code));
                    ofClass.add(ofPart[code]);
                }
            }
        }
        Arrays.fill(ofPart, 0);
    }

    /** One number of each class stands for all its documents. */
    Counts finish() throws IOException {
        Matches.Part part = anyPart;
        if (part != null) {
            Entries buckets = source.grouping()
                    .open(
                            part.segment(),
                            () -> source.aggregator()
                                    .open(part, source.column(), null)
                                    .column())
                    .group(samples);
            for (int i = 0; i < buckets.size; i++) {
                counts.add((int) buckets.values[i], ofClass.get(buckets.docs[i]));
            }
        }
        return counts;
    }
}
