/**
 * How a run of an agent comes to count, and how it is missed until then. {@link
 * io.leeway.model.membership.RunState} has the table of states, and docs/membership.md the rules.
 *
 * <p>A relay keeps the runs that it hears in {@code io.leeway.relay.membership}. The catalog
 * records them in {@code RecordedRuns}, and {@code io.leeway.coordinator.membership} makes missing
 * members of those that the roster does not describe.
 */
package io.leeway.model.membership;
