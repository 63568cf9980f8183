package dev.shardlog.index.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.Term;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeferringFolderTest {
    private final Directory disk = new ByteBuffersDirectory();

    private static byte[] write(Directory folder, String name, int length) throws IOException {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        try (IndexOutput out = folder.createOutput(name, IOContext.DEFAULT)) {
            for (int at = 0; at < length; at += 5000) {
                out.writeBytes(bytes, at, Math.min(5000, length - at));
            }
        }
        return bytes;
    }

    private static byte[] read(Directory folder, String name) throws IOException {
        try (IndexInput in = folder.openInput(name, IOContext.DEFAULT)) {
            byte[] bytes = new byte[(int) folder.fileLength(name)];
            in.readBytes(bytes, 0, bytes.length);
            return bytes;
        }
    }

    @Test
    void onlyLargeAndSyncedFilesReachTheDisk() throws IOException {
        Directory folder = new DeferringFolder(disk, 1 << 20);
        byte[] large = write(folder, "large", DeferringFolder.SMALL_BYTES + 1);
        byte[] small = write(folder, "small", DeferringFolder.SMALL_BYTES);
        write(folder, "brief", 10);
        assertThat(folder.listAll()).containsExactly("brief", "large", "small");
        assertThat(disk.listAll()).containsExactly("large");
        assertThat(read(folder, "small")).isEqualTo(small);

        folder.deleteFile("brief");
        folder.sync(List.of("large", "small"));
        assertThat(folder.listAll()).containsExactly("large", "small");
        assertThat(read(disk, "large")).isEqualTo(large);
        assertThat(read(disk, "small")).isEqualTo(small);
    }

    @Test
    void filesGoStraightToTheDiskWhileTheMemoryIsUsedUp() throws IOException {
        Directory folder = new DeferringFolder(disk, 100);
        write(folder, "first", 101);
        write(folder, "second", 1);
        folder.deleteFile("first");
        write(folder, "third", 1);
        assertThat(disk.listAll()).containsExactly("second");
    }

    @Test
    void aSyncThatFailsHalfWayCanBeRepeated() throws IOException {
        AtomicBoolean full = new AtomicBoolean(true);
        Directory folder = new DeferringFolder(
                new FilterDirectory(disk) {
                    @Override
                    public IndexOutput createOutput(String name, IOContext context) throws IOException {
                        IndexOutput out = super.createOutput(name, context);
                        if (full.getAndSet(false)) {
                            out.close();
                            throw new IOException("the disk is full");
                        }
                        return out;
                    }
                },
                1 << 20);
        byte[] bytes = write(folder, "file", 100);
        assertThatThrownBy(() -> folder.sync(List.of("file"))).hasMessage("the disk is full");
        folder.sync(List.of("file"));
        assertThat(read(disk, "file")).isEqualTo(bytes);
    }

    @Test
    void theDiskAloneAlwaysHoldsTheLastCommit(@TempDir Path root) throws IOException {
        Directory folder = new DeferringFolder(new DiskFolder(root), 1 << 20);
        try (IndexWriter writer = new IndexWriter(folder, new IndexWriterConfig().setUseCompoundFile(false))) {
            for (int round = 0; round < 60; round++) {
                for (String id : List.of("hot", "cold-" + round)) {
                    writer.updateDocument(new Term("id", id), List.of(new StringField("id", id, Field.Store.YES)));
                }
                writer.flush();
                if (round % 7 == 0) {
                    writer.commit();
                }
                try (DirectoryReader restarted = DirectoryReader.open(new DiskFolder(root))) {
                    assertThat(restarted.numDocs()).isEqualTo(round - round % 7 + 2);
                }
            }
        }
    }
}
