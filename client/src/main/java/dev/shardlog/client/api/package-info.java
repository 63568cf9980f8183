/**
 * The HTTP API, from the caller's side.
 *
 * <p>{@link dev.shardlog.client.api.HttpApi} has one method per endpoint. The records here are the bodies, and the
 * gateway renders the very same ones through {@link dev.shardlog.client.api.ApiJson}, so the two sides cannot drift.
 * {@link dev.shardlog.client.api.ApiError} is the one mapping between failures and statuses.
 */
package dev.shardlog.client.api;
