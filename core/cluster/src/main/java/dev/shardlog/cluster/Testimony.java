package dev.shardlog.cluster;

/** What a node has seen, by which the metadata members can tell that their disks are old. */
public record Testimony(String name, Seen seen) {}
