/** The query language: PromQL's spelling, plus a bound. */
package io.leeway.model.query;
