package io.leeway.client;

import java.util.List;

/**
 * A one-off question and its answer.
 *
 * @param question its text, with the bound and the tolerance that were used
 * @param warnings of the labels and values that it names and no source has
 * @param receivedUs when the coordinator got the question, by its clock
 */
public record Asked(String question, Answer answer, List<String> warnings, long receivedUs) {}
