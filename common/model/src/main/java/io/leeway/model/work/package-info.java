/** Counts the work that a query or a request does, so that it can be cut off part-way. */
package io.leeway.model.work;
