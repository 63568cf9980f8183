package dev.shardlog.simulator;

import dev.shardlog.archive.mirror.MirrorAccess;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.SimNode;
import java.util.List;

/** Every description leads to the one other bucket, and has no keys to hide. */
record SimMirrorAccess(SimNode node, SimBucket bucket, String root) implements MirrorAccess {
    @Override
    public Place placeOf(byte[] description) {
        return new Place("other", List.of("other"));
    }

    @Override
    public Folder open(byte[] description, String folder) {
        return new Folder(bucket.view(node, folder + "/"), () -> {});
    }

    @Override
    public Folder openClusters(byte[] description) {
        return new Folder(bucket.view(node, root), () -> {});
    }

    @Override
    public byte[] seal(byte[] description) {
        return description;
    }

    @Override
    public byte[] unseal(byte[] sealed) {
        return sealed;
    }

    @Override
    public boolean isCurrent(byte[] sealed) {
        return true;
    }
}
