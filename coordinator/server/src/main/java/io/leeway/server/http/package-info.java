/**
 * A coordinator's HTTP API, as docs/api.md describes it.
 *
 * <p>It has one event loop of its own, which owns all the state here, so that no client can hold up
 * a beat. Two classes cross to the coordinator's thread: {@code CoordinatorGateway} carries
 * questions there and back, and {@code AnswerFeed} carries the coordinator's news here. Both arrive
 * in the order in which the coordinator produced them.
 */
package io.leeway.server.http;
