/** One-off questions, which are queries that a coordinator puts for a client and deletes again. */
package io.leeway.coordinator.question;
