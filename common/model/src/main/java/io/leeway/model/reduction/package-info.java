/**
 * How members' intervals combine into one: a class for each kind, which says how to reduce them,
 * how to merge two coordinators' parts, and whose readings would sharpen the result.
 */
package io.leeway.model.reduction;
