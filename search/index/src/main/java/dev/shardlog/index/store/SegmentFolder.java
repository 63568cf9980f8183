package dev.shardlog.index.store;

import dev.shardlog.index.columns.ChildSpace;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;

/** One segment's files, as a folder of their own for Lucene. In the partition's folder, each name starts with the segment's id. */
final class SegmentFolder extends BaseDirectory {
    private final SharedFiles files;
    private final String prefix;
    private final Set<String> names;

    SegmentFolder(SharedFiles files, String id, Collection<String> present) {
        this(files, new ConcurrentSkipListSet<>(present), prefixOf(id));
    }

    private SegmentFolder(SharedFiles files, Set<String> names, String prefix) {
        super(NoLockFactory.INSTANCE);
        this.files = files;
        this.prefix = prefix;
        this.names = names;
    }

    /** Where one of its {@link ChildSpace}s lies. Those files are among its own. */
    SegmentFolder space(int number) {
        return new SegmentFolder(files, names, prefix + "n" + number + ".");
    }

    /** The numbers of those that it has. */
    List<Integer> spaces() {
        return IntStream.range(0, ChildSpace.COUNT)
                .filter(number -> space(number).listAll().length > 0)
                .boxed()
                .toList();
    }

    static String prefixOf(String id) {
        return id + ".";
    }

    /** As the partition's folder has them. */
    List<String> names() {
        return List.copyOf(names);
    }

    /** An output knows only its whole name, which Lucene may pass back. */
    private String whole(String name) {
        return name.startsWith(prefix) ? name : prefix + name;
    }

    @Override
    public String[] listAll() {
        return names.stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toArray(String[]::new);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        files.folder().deleteFile(whole(name));
        names.remove(whole(name));
    }

    @Override
    public long fileLength(String name) throws IOException {
        return files.folder().fileLength(whole(name));
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
        files.requireOpen();
        names.add(whole(name));
        return files.folder().createOutput(whole(name), context);
    }

    @Override
    public IndexOutput createTempOutput(String start, String suffix, IOContext context) throws IOException {
        files.requireOpen();
        IndexOutput out = files.folder().createTempOutput(whole(start), suffix, context);
        names.add(out.getName());
        return out;
    }

    /** A segment need not last until a checkpoint names it, and that syncs its files. */
    @Override
    public void sync(Collection<String> unused) {}

    @Override
    public void syncMetaData() {}

    @Override
    public void rename(String source, String target) throws IOException {
        files.folder().rename(whole(source), whole(target));
        names.remove(whole(source));
        names.add(whole(target));
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        files.requireOpen();
        return files.folder().openInput(whole(name), context);
    }

    @Override
    public Set<String> getPendingDeletions() {
        return Set.of();
    }

    @Override
    public void close() {}
}
