/** Keeps the catalog's pages in step with the answers. Start at {@code PageRules}. */
package io.leeway.coordinator.alert;
