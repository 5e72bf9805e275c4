package io.leeway.coordinator.keeper;

import io.leeway.coordinator.step.StepKey;

/**
 * Where the steps of one key come from.
 *
 * @param query the id of the query whose answers give them
 * @param sinceUs when they began. Earlier ones are used if they are kept, but are not missed
 */
public record Source(StepKey key, String query, long sinceUs) {}
