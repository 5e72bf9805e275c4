/**
 * One server's labelled series, and the server expressions over them. docs/series.md says what the
 * values mean.
 *
 * <p>This package has what inputs use. Each publishes its {@code Scrape}s through a {@code Feed},
 * which knows what the input may be lacking, and keeps a {@code Recording} from which new windows
 * are filled. The packages {@code window} and {@code graph} work out the expressions, and only
 * {@code SeriesStore} calls them from here.
 *
 * <p>This is trusted code, and docs/internals/soundness.md has its argument. Every value is a range
 * that holds the exact result, and whatever cannot be kept apart or be sure of is unknown.
 *
 * <p>Nothing here has a thread of its own, and time comes only from the clock that is handed in.
 */
package io.leeway.agent.series;
