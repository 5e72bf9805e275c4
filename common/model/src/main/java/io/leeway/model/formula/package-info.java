/**
 * The part of a query that coordinators evaluate: interval arithmetic over the results of terms.
 * Whatever values and groups the terms truly have within their {@link
 * io.leeway.model.formula.Vector}s, the true result lies within the formula's.
 */
package io.leeway.model.formula;
