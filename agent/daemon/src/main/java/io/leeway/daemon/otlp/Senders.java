package io.leeway.daemon.otlp;

import java.util.function.LongPredicate;

/**
 * What the agent knows of its senders, beside what they send.
 *
 * @param sendWholeCollections the operator's promise that no collection is split between requests
 * @param haveUniqueResources the operator's promise that no two processes have the same resource
 * @param isCurrent whether a sender's time, in nanoseconds, is near enough to the present
 */
record Senders(
    boolean sendWholeCollections, boolean haveUniqueResources, LongPredicate isCurrent) {}
