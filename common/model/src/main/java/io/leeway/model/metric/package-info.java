/** Declared metrics, and the ranges that are assumed of missing members. */
package io.leeway.model.metric;
