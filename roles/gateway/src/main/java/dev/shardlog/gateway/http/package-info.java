/**
 * What every endpoint shares. The {@code RouteTable} finds a request's endpoint, checks its {@code Permission}, and hands
 * it an {@code ApiCall}, which {@code Arrivals} dates. {@code JsonBody} and {@code StrictJson} read bodies, and {@code Replies} builds answers.
 */
package dev.shardlog.gateway.http;
