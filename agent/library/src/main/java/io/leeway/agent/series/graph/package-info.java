/**
 * The expressions, as a graph of {@code Node}s in which equal parts are shared. Its leaves keep a
 * {@code SelectedSeries} for each feed, which holds the history of the selected series and of no
 * others. A node works out its labels only when those of its operands change. Each result goes into
 * a {@code ResultLog}.
 *
 * <p>Series seldom change, so the nodes seldom work. Once they have evaluated a {@code Block} of
 * expressions, a {@code Trace} writes their arithmetic down as a flat {@code Program}. That takes
 * the following scrapes for as long as it holds, and its results go on a {@code Tape}. Logs and
 * tapes are all that the agent's thread reads.
 */
package io.leeway.agent.series.graph;
