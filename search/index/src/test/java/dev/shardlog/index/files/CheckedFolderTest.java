package dev.shardlog.index.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NIOFSDirectory;
import org.apache.lucene.store.RandomAccessInput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckedFolderTest {
    private static final String NAME = "file";

    @TempDir
    Path root;

    private CheckedFolder open(PageCache cache) throws IOException {
        return new CheckedFolder(new NIOFSDirectory(root), cache);
    }

    /** Returns the file's bytes, footer included. */
    private byte[] write(Directory folder, int length, Random random) throws IOException {
        byte[] bytes = new byte[length - CodecUtil.footerLength()];
        random.nextBytes(bytes);
        try (IndexOutput out = folder.createOutput(NAME, IOContext.DEFAULT)) {
            for (int at = 0, piece; at < bytes.length; at += piece) {
                piece = 1 + random.nextInt(Math.min(bytes.length - at, 1 << random.nextInt(17)));
                out.writeBytes(bytes, at, piece);
            }
            CodecUtil.writeFooter(out);
        }
        return Files.readAllBytes(root.resolve(NAME));
    }

    private void flip(long position, int bit) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(root.resolve(NAME).toFile(), "rw")) {
            file.seek(position);
            int was = file.read();
            file.seek(position);
            file.write(was ^ (1 << bit));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2047, 2048, 16_384, 16_385, 65_540, 300_000})
    void everyWayOfReadingGivesWhatWasWrittenAndTheCacheKeepsItsBound(int length) throws IOException {
        Random random = new Random(length);
        PageCache cache = new PageCache(50_000);
        CheckedFolder writer = open(cache);
        byte[] bytes = write(writer, length, random);
        for (CheckedFolder folder : new CheckedFolder[] {writer, open(cache)}) {
            for (IOContext context : new IOContext[] {IOContext.DEFAULT, IOContext.READONCE}) {
                try (IndexInput whole = folder.openInput(NAME, context)) {
                    for (int slices = 0; slices < 40; slices++) {
                        readSomeSlice(whole, bytes, random);
                        assertThat(cache.bytes()).isLessThanOrEqualTo(50_000);
                    }
                }
                assertThat(cache.bytes()).isZero();
            }
        }
    }

    private static void readSomeSlice(IndexInput whole, byte[] bytes, Random random) throws IOException {
        int start = random.nextInt(bytes.length / 2);
        int length = bytes.length - start - random.nextInt(2) * random.nextInt(bytes.length / 4);
        ByteBuffer truth = ByteBuffer.wrap(bytes, start, length).slice().order(ByteOrder.LITTLE_ENDIAN);
        IndexInput in = whole.slice("some", start, length);
        for (int step = 0; step < 300; step++) {
            int count = 1 + random.nextInt(Math.min(length / 8, 1 << random.nextInt(15)));
            int room = length - 8 * count + 1;
            int nearPageEnd = Math.floorMod(-start - random.nextInt(9), PageCache.PAGE_BYTES);
            int place = nearPageEnd < room && random.nextBoolean() ? nearPageEnd : random.nextInt(room);
            if (truth.position() >= room || random.nextInt(4) == 0) {
                in.seek(place);
                truth.position(place);
            }
            in = random.nextInt(20) == 0 ? in.clone() : in;
            readInOrder(in, truth, count, random);
            readAt((RandomAccessInput) in, truth, place, count, random);
            assertThat(in.getFilePointer()).isEqualTo(truth.position());
        }
        IndexInput ended = in;
        ended.seek(length - 1);
        assertThatThrownBy(ended::readShort).isInstanceOf(EOFException.class);
        assertThatThrownBy(() -> ((RandomAccessInput) ended).readInt(length - 3))
                .isInstanceOf(EOFException.class);
    }

    private static void readInOrder(IndexInput in, ByteBuffer truth, int count, Random random) throws IOException {
        switch (random.nextInt(7)) {
            case 0 -> assertThat(in.readByte()).isEqualTo(truth.get());
            case 1 -> assertThat(in.readShort()).isEqualTo(truth.getShort());
            case 2 -> assertThat(in.readInt()).isEqualTo(truth.getInt());
            case 3 -> assertThat(in.readLong()).isEqualTo(truth.getLong());
            case 4 -> {
                int[] read = new int[count + 1];
                in.readInts(read, 1, count);
                int[] expected = new int[count + 1];
                Arrays.setAll(expected, i -> i == 0 ? 0 : truth.getInt());
                assertThat(read).isEqualTo(expected);
            }
            case 5 -> {
                long[] read = new long[count + 1];
                in.readLongs(read, 1, count);
                long[] expected = new long[count + 1];
                Arrays.setAll(expected, i -> i == 0 ? 0 : truth.getLong());
                assertThat(read).isEqualTo(expected);
            }
            default -> {
                byte[] read = new byte[8 * count];
                in.readBytes(read, 0, read.length);
                byte[] expected = new byte[read.length];
                truth.get(expected);
                assertThat(read).isEqualTo(expected);
            }
        }
    }

    private static void readAt(RandomAccessInput in, ByteBuffer truth, int place, int count, Random random)
            throws IOException {
        switch (random.nextInt(5)) {
            case 0 -> assertThat(in.readByte(place)).isEqualTo(truth.get(place));
            case 1 -> assertThat(in.readShort(place)).isEqualTo(truth.getShort(place));
            case 2 -> assertThat(in.readInt(place)).isEqualTo(truth.getInt(place));
            case 3 -> assertThat(in.readLong(place)).isEqualTo(truth.getLong(place));
            default -> {
                byte[] read = new byte[count];
                in.readBytes(place, read, 0, count);
                byte[] expected = new byte[count];
                truth.get(place, expected);
                assertThat(read).isEqualTo(expected);
            }
        }
    }

    @Test
    void aFlipInAnyByteOfAnOpenFileFailsEveryWayOfReadingIt() throws IOException {
        CheckedFolder folder = open(new PageCache(0));
        int length = write(folder, PageCache.PAGE_BYTES + 2100, new Random(1)).length;
        try (IndexInput whole = folder.openInput(NAME, IOContext.DEFAULT)) {
            for (int position = 0; position < length; position++) {
                int at = position;
                flip(at, at % Byte.SIZE);
                IndexInput in = whole.clone();
                RandomAccessInput anywhere = whole.randomAccessSlice(0, length);
                in.seek(at);
                assertThatThrownBy(in::readByte).isInstanceOf(CorruptIndexException.class);
                assertThatThrownBy(() -> anywhere.readByte(at)).isInstanceOf(CorruptIndexException.class);
                for (int attempt = 0; attempt < 2; attempt++) {
                    assertThatThrownBy(() -> anywhere.readBytes(at, new byte[1], 0, 1))
                            .isInstanceOf(CorruptIndexException.class);
                }
                assertThatThrownBy(() -> open(new PageCache(0)).openInput(NAME, IOContext.DEFAULT))
                        .isInstanceOf(CorruptIndexException.class);
                flip(at, at % Byte.SIZE);
            }
        }
        assertThat(folder.damage()).isInstanceOf(CorruptIndexException.class);
    }

    @Test
    void aCachedPageOutlivesDamageToItsFileWhichVerifyingStillFinds() throws IOException {
        CheckedFolder folder = open(new PageCache(1 << 20));
        byte[] bytes = write(folder, 5000, new Random(1));
        try (IndexInput in = folder.openInput(NAME, IOContext.DEFAULT)) {
            assertThat(in.clone().readByte()).isEqualTo(bytes[0]);
            flip(0, 0);
            assertThat(in.clone().readByte()).isEqualTo(bytes[0]);
            assertThatThrownBy(() -> folder.verify(NAME)).isInstanceOf(CorruptIndexException.class);
        }
    }

    @Test
    void aFileThatIsCutShortOrSwappedForASoundOneIsDamage() throws IOException {
        CheckedFolder folder = open(new PageCache(0));
        byte[] other = write(folder, 5000, new Random(1));
        folder.deleteFile(NAME);
        byte[] bytes = write(folder, 5000, new Random(2));
        try (IndexInput in = folder.openInput(NAME, IOContext.DEFAULT)) {
            Files.write(root.resolve(NAME), Arrays.copyOf(bytes, 4000));
            assertThatThrownBy(in::readByte).hasMessageContaining("EOF");
            assertThat(folder.damage()).isNotNull();
            Files.write(root.resolve(NAME), other);
            assertThatThrownBy(in::readByte).isInstanceOf(CorruptIndexException.class);
        }
    }
}
