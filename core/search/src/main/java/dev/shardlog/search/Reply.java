package dev.shardlog.search;

/** An answer in the shape of OpenSearch's REST API: an HTTP status, and a body of JSON in UTF-8. */
public record Reply(int status, byte[] json) {}
