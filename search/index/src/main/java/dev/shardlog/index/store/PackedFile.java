package dev.shardlog.index.store;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.IntFunction;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.InputStreamDataInput;
import org.apache.lucene.store.OutputStreamDataOutput;

/** A kind of file that is written and read from start to end: Lucene's header, one stream of zstd, and Lucene's footer. */
record PackedFile(String format, int version) {
    private static final int LEVEL = 1;
    private static final int BUFFER_BYTES = 64 << 10;

    interface Writing {
        void to(DataOutput out) throws IOException;
    }

    interface Reading<T> {
        T from(DataInput in) throws IOException;
    }

    void write(Directory folder, String name, Writing content) throws IOException {
        try (IndexOutput file = folder.createOutput(name, IOContext.DEFAULT)) {
            CodecUtil.writeHeader(file, format, version);
            OutputStream body = new OutputStream() {
                @Override
                public void write(int one) throws IOException {
                    file.writeByte((byte) one);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    file.writeBytes(bytes, offset, length);
                }
            };
            try (OutputStreamDataOutput out = new OutputStreamDataOutput(
                    new BufferedOutputStream(new ZstdOutputStreamNoFinalizer(body, LEVEL), BUFFER_BYTES))) {
                content.to(out);
            }
            CodecUtil.writeFooter(file);
        }
    }

    <T> T read(Directory folder, String name, Reading<T> content) throws IOException {
        return readByVersion(folder, name, any -> content);
    }

    /** Reads a file of this version or an earlier one. */
    <T> T readByVersion(Directory folder, String name, IntFunction<Reading<T>> byVersion) throws IOException {
        try (IndexInput file = folder.openInput(name, IOContext.READONCE)) {
            Reading<T> content = byVersion.apply(CodecUtil.checkHeader(file, format, 1, version));
            InputStream body = new InputStream() {
                @Override
                public int read() throws IOException {
                    return left() == 0 ? -1 : file.readByte() & 0xFF;
                }

                @Override
                public int read(byte[] bytes, int offset, int length) throws IOException {
                    if (left() == 0) {
                        return -1;
                    }
                    int count = (int) Math.min(length, left());
                    file.readBytes(bytes, offset, count);
                    return count;
                }

                private long left() {
                    return file.length() - CodecUtil.footerLength() - file.getFilePointer();
                }
            };
            try (InputStreamDataInput in = new InputStreamDataInput(
                    new BufferedInputStream(new ZstdInputStreamNoFinalizer(body), BUFFER_BYTES))) {
                return content.from(in);
            }
        }
    }
}
