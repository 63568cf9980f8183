/** Serves a zone's readers the newest blocks of another zone's uploader, by way of the bucket. None of it carries safety. */
package dev.shardlog.objectlog.follow;
