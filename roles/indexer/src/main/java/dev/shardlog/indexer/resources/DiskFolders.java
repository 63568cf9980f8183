package dev.shardlog.indexer.resources;

import dev.shardlog.index.files.DeferringFolder;
import dev.shardlog.index.files.DiskFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;

/** Real folders, one for each partition under a root. */
record DiskFolders(Path root) implements IndexFolders {
    private static final String PREFIX = "partition-";

    @Override
    public Directory open(int partition) throws IOException {
        return new DeferringFolder(new DiskFolder(root.resolve(PREFIX + partition)));
    }

    @Override
    public Set<Integer> list() throws IOException {
        try (Stream<Path> folders = Files.list(root)) {
            return folders.map(folder -> root.relativize(folder).toString())
                    .filter(name -> name.matches(PREFIX + "[0-9]{1,9}"))
                    .map(name -> Integer.valueOf(name.substring(PREFIX.length())))
                    .collect(Collectors.toSet());
        }
    }

    @Override
    public void delete(int partition) throws IOException {
        IOUtils.rm(root.resolve(PREFIX + partition));
    }

    @Override
    public long freeBytes() throws IOException {
        return Files.getFileStore(root).getUsableSpace();
    }
}
