package dev.shardlog.node.roles;

import dev.shardlog.archive.mirror.MirrorAccess;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.node.Host;
import dev.shardlog.node.Node;
import dev.shardlog.node.config.OutsideBucket;
import dev.shardlog.node.config.SealedBox;
import dev.shardlog.runtime.Failure;
import java.util.Collections;

/** A real node's way into a mirror. */
record S3MirrorAccess(Node node, Host host) implements MirrorAccess {
    @Override
    public Place placeOf(byte[] description) {
        BucketConfig config = OutsideBucket.parse(description).config();
        if (!Collections.disjoint(config.addresses(), node.bucket().addresses())) {
            throw MirrorAccess.ownBucket();
        }
        return new Place(config.name(), config.addresses());
    }

    @Override
    public Folder open(byte[] description, String folder) {
        S3Bucket bucket = host.open(OutsideBucket.parse(description).config(), folder);
        return new Folder(bucket, bucket::closeWhenIdle);
    }

    @Override
    public Folder openClusters(byte[] description) {
        return open(description, node.config().bucketFolder(null));
    }

    @Override
    public byte[] seal(byte[] description) {
        return new SealedBox(node.secrets()).seal(description);
    }

    @Override
    public byte[] unseal(byte[] sealed) {
        return new SealedBox(node.secrets())
                .unseal(sealed)
                .orElseThrow(() -> Failure.conflict(
                        "its keys were encrypted with a secret that this node lacks; repeat 'mirror --to'"));
    }

    @Override
    public boolean isCurrent(byte[] sealed) {
        return new SealedBox(node.secrets()).isCurrent(sealed);
    }
}
