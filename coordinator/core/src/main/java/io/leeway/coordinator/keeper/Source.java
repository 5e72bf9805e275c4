package io.leeway.coordinator.keeper;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.step.Step;
import io.leeway.coordinator.step.StepKey;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where the steps of one key come from.
 *
 * @param query the id of the query whose answers give them
 * @param sinceUs when they began. Earlier ones are used if they are kept, but are not missed
 * @param maker gives an answer's step, or null if it has none. It runs on the coordinator's thread
 */
public record Source(
    StepKey key, String query, long sinceUs, Function<Answer, @Nullable Step> maker) {}
