/**
 * Server expressions: the part of a query that each agent evaluates over its own series. Their
 * meaning is given in docs/series.md.
 */
package io.leeway.protocol.expression;
