package dev.shardlog.index.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.columns.LiveColumns;
import dev.shardlog.index.columns.SegmentColumns;
import dev.shardlog.index.columns.SegmentDocuments;
import dev.shardlog.index.columns.View;
import dev.shardlog.index.store.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.apache.lucene.index.CheckIndex;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;

/** Live columns under random writes and merges, beside a plain record of what they should hold. */
final class ChangingPartition implements AutoCloseable {
    record Instant(View view, List<Product> products) {}

    private record Place(SegmentColumns segment, int doc, Product product) {}

    private final LiveColumns columns = new LiveColumns(Long.MAX_VALUE);
    private final Map<String, Place> places = new LinkedHashMap<>();
    private final Map<SegmentColumns, List<String>> keys = new LinkedHashMap<>();
    private final RandomGenerator random;
    private final int products;

    /** Others keep their postings, so that both ways are taken. */
    private final List<String> changingFields = new ArrayList<>(Product.NUMBERS);

    ChangingPartition(long seed, int products) throws IOException {
        this.random = new SplittableRandom(seed);
        this.products = products;
        changingFields.addAll(Product.KEYWORDS);
        Collections.shuffle(changingFields, random);
        upsert(products);
        upsert(products / 3);
        columns.publish();
    }

    synchronized Instant acquire() {
        return new Instant(
                columns.acquire(), places.values().stream().map(Place::product).toList());
    }

    /** Makes a few writes, or a merge, and publishes. */
    synchronized void step() throws IOException {
        int kind = random.nextInt(200);
        if (kind < 4) {
            upsert(1 + random.nextInt(products / 40));
        } else if (kind == 4 && keys.size() > 3) {
            merge();
        } else if (kind == 5) {
            Collections.rotate(changingFields, 1);
        }
        for (int writes = random.nextInt(products / 200 + 2); writes > 0; writes--) {
            Place place = places.get(Schema.scoped("shop", "p" + random.nextInt(products)));
            if (place != null && random.nextInt(50) == 0) {
                remove(place.product().key());
            } else if (place != null) {
                change(place, changingFields.get(random.nextInt(1 + random.nextInt(1 + random.nextInt(10)))));
            }
        }
        columns.publish();
    }

    /** The next {@link #step} publishes it. */
    synchronized void changeEverywhere(String path) throws IOException {
        for (Place place : List.copyOf(places.values())) {
            change(place, path);
        }
    }

    private void change(Place place, String path) throws IOException {
        Product changed = place.product().copy();
        String field = Schema.scoped(changed.index(), path);
        if (Product.KEYWORDS.contains(path)) {
            changed.keywords().put(path, Product.keywords(path, true, random));
            columns.setKeywords(
                    place.segment(),
                    place.doc(),
                    field,
                    !path.equals("hidden"),
                    changed.keywords().get(path));
        } else {
            changed.numbers().put(path, Product.numbers(path, true, random));
            columns.setNumbers(
                    place.segment(), place.doc(), field, changed.numbers().get(path));
        }
        places.put(changed.key(), new Place(place.segment(), place.doc(), changed));
    }

    private void remove(String key) {
        Place old = places.remove(key);
        if (old != null) {
            columns.kill(old.segment(), old.doc());
        }
    }

    private void upsert(int count) throws IOException {
        List<Product> added = new ArrayList<>();
        Directory folder = new ByteBuffersDirectory();
        try (IndexWriter writer = writerOf(folder)) {
            for (int i = 0; i < count; i++) {
                added.add(Product.random(
                        random.nextInt(20) == 0 ? "other" : "shop", "p" + random.nextInt(products), random));
                writer.addDocument(added.getLast().fields(false));
            }
        }
        install(folder, added);
    }

    static IndexWriter writerOf(Directory folder) throws IOException {
        return new IndexWriter(folder, new IndexWriterConfig().setRAMBufferSizeMB(512));
    }

    /** Lucene checks the views' readers as it merges them, and then what it made of them. */
    private void merge() throws IOException {
        List<Product> moved = new ArrayList<>();
        List<CodecReader> readers = new ArrayList<>();
        Directory folder = new ByteBuffersDirectory();
        try (View view = columns.acquire();
                IndexWriter writer = writerOf(folder)) {
            for (View.Leaf leaf : view.leaves()) {
                if (readers.isEmpty()
                        ? leaf.equals(view.leaves().getLast()) || random.nextInt(4) == 0
                        : random.nextBoolean()) {
                    readers.add(SlowCodecReaderWrapper.wrap(leaf.current()));
                    CheckIndex.testDocValues(readers.getLast(), null, true);
                    List<String> itsKeys = keys.get(leaf.segment());
                    leaf.live()
                            .forEach(
                                    0,
                                    itsKeys.size(),
                                    0,
                                    doc -> moved.add(
                                            places.get(itsKeys.get(doc)).product()));
                }
            }
            writer.addIndexes(readers.toArray(CodecReader[]::new));
        }
        try (CheckIndex check = new CheckIndex(folder)) {
            check.setThreadCount(1);
            check.setLevel(CheckIndex.Level.MIN_LEVEL_FOR_INTEGRITY_CHECKS);
            assertThat(check.checkIndex().clean).isTrue();
        }
        install(folder, moved);
    }

    private void install(Directory folder, List<Product> inOrder) throws IOException {
        SegmentDocuments documents = new SegmentDocuments() {
            @Override
            public Document read(int doc) {
                return withoutSource(doc);
            }

            @Override
            public Document withoutSource(int doc) {
                return new Document(inOrder.get(doc).id(), 1, 1, new byte[0]);
            }
        };
        try (DirectoryReader reader = DirectoryReader.open(folder)) {
            assertThat(reader.leaves()).hasSize(1);
            SegmentColumns segment = columns.prepare(reader.leaves().getFirst().reader(), () -> documents);
            columns.add(segment);
            keys.put(segment, inOrder.stream().map(Product::key).toList());
            for (int doc = 0; doc < inOrder.size(); doc++) {
                remove(inOrder.get(doc).key());
                places.put(inOrder.get(doc).key(), new Place(segment, doc, inOrder.get(doc)));
                columns.revive(segment, doc);
            }
        }
        for (SegmentColumns segment : List.copyOf(keys.keySet())) {
            if (columns.liveCount(segment) == 0) {
                columns.drop(segment);
                keys.remove(segment);
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        columns.close();
    }
}
