/**
 * Shares the work of answering among the coordinators of a large cluster. It decides who evaluates
 * a query and who is sent a term's summaries, and never what an answer says.
 */
package io.leeway.coordinator.share;
