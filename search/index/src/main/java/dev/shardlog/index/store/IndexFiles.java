package dev.shardlog.index.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.DeferringFolder;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFormatTooNewException;
import org.apache.lucene.index.IndexFormatTooOldException;
import org.apache.lucene.index.IndexNotFoundException;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;

/** Checks and tidies the files in a partition's folder. */
public final class IndexFiles {
    /** The checksum is the one in the file's footer. Lucene never changes a file, so these three identify it. */
    public record Identity(String name, long length, long checksum) {}

    private IndexFiles() {}

    /** Reads only the footer. */
    static Identity identify(Directory folder, String name) throws IOException {
        try (IndexInput in = folder.openInput(name, IOContext.READONCE)) {
            return new Identity(name, in.length(), CodecUtil.retrieveChecksum(in));
        }
    }

    /** Reads only the footer, for a caller that has checked the rest as it wrote it. */
    public static boolean endsAs(CheckedFolder folder, Identity file) {
        try {
            return identify(folder, file.name()).equals(file);
        } catch (IOException absentOrDamaged) {
            return false;
        }
    }

    /** Reads the whole file. */
    public static boolean holds(CheckedFolder folder, Identity file) {
        try {
            return folder.verify(file.name()) == file.checksum() && folder.fileLength(file.name()) == file.length();
        } catch (IOException absentOrDamaged) {
            return false;
        }
    }

    /** Whether an error of opening is about what the files hold, and not about the machine, such as a full disk. */
    public static boolean isOfContent(Exception trouble) {
        return switch (trouble) {
            case UncheckedIOException wrapped -> isOfContent(requireNonNull(wrapped.getCause()));
            case CorruptIndexException _, IndexFormatTooOldException _, IndexFormatTooNewException _ -> true;
            case EOFException _, NoSuchFileException _, IndexNotFoundException _, RuntimeException _ -> true;
            default -> false;
        };
    }

    /** Whether the folder has a checkpoint, or an index of an earlier release. */
    public static boolean exists(CheckedFolder folder) throws IOException {
        return !Checkpoint.namesIn(folder).isEmpty() || OldIndex.exists(folder);
    }

    /** Throws unless the newest checkpoint is of these shards, and every byte of it verifies. Deletes all else. */
    public static void verify(CheckedFolder folder, String clusterId, List<Integer> shards) throws IOException {
        List<String> all = Checkpoint.namesIn(folder);
        keepOnlyOnceVerified(
                folder,
                all.isEmpty()
                        ? new OldIndex(folder).filesOf(clusterId, shards)
                        : filesOf(Checkpoint.read(folder, all.getLast()), all.getLast(), clusterId, shards));
    }

    /**
     * For a folder whose newest checkpoint does not verify. Keeps only the latest of the others that does, if that has reached
     * these positions, and says whether there was one. If not, it deletes nothing.
     */
    public static boolean verifyEarlier(CheckedFolder folder, String clusterId, List<Integer> shards, long[] floors)
            throws IOException {
        for (String name :
                Checkpoint.namesIn(folder).reversed().stream().skip(1).toList()) {
            try {
                Checkpoint earlier = Checkpoint.read(folder, name);
                List<String> names = filesOf(earlier, name, clusterId, shards);
                if (IntStream.range(0, floors.length)
                        .allMatch(slot -> earlier.positionOf(shards.get(slot)) >= floors[slot])) {
                    keepOnlyOnceVerified(folder, names);
                    return true;
                }
            } catch (IOException | RuntimeException trouble) {
                if (!isOfContent(trouble)) {
                    throw trouble;
                }
            }
        }
        return false;
    }

    private static List<String> filesOf(Checkpoint checkpoint, String name, String clusterId, List<Integer> shards)
            throws CorruptIndexException {
        Set<Integer> its = checkpoint.shards().keySet();
        if (!checkpoint.clusterId().equals(clusterId) || !its.equals(Set.copyOf(shards))) {
            throw new CorruptIndexException(
                    "the files are of cluster " + checkpoint.clusterId() + ", shards " + its, name);
        }
        return Stream.concat(Stream.of(name), checkpoint.files().stream()).toList();
    }

    private static void keepOnlyOnceVerified(CheckedFolder folder, Collection<String> names) throws IOException {
        for (String name : names) {
            folder.verify(name);
        }
        keepOnly(folder, Set.copyOf(names));
    }

    /** Returns once these files of a checkpoint, and their names, would outlive a loss of power. */
    public static void sync(Directory folder, List<Identity> files) throws IOException {
        Directory disk = DeferringFolder.below(folder);
        disk.sync(files.stream().map(Identity::name).toList());
        disk.syncMetaData();
    }

    public static void keepOnly(Directory folder, Set<String> names) throws IOException {
        for (String name : folder.listAll()) {
            if (!names.contains(name) && !name.equals(IndexWriter.WRITE_LOCK_NAME)) {
                folder.deleteFile(name);
            }
        }
    }

    /** The ids of the segments that these files belong to. */
    public static Stream<String> segmentsAmong(List<Identity> files) {
        String suffix = SegmentFolder.prefixOf("") + StoredSegment.SOURCES;
        return files.stream()
                .map(Identity::name)
                .filter(name -> name.endsWith(suffix))
                .map(name -> name.substring(0, name.length() - suffix.length()));
    }
}
