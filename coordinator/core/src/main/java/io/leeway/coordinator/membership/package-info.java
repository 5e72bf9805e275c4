/**
 * Makes missing members of the runs that the zones list, and says which zones a query must hear
 * from.
 */
package io.leeway.coordinator.membership;
