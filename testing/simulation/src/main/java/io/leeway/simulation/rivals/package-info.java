/**
 * Other ways to answer a workload's queries, replayed offline to count their messages. Every doubt
 * is settled in the rival's favour: its network is instant and loses nothing, its clocks are
 * perfect, and it is tuned on the very trace that it is measured on. See journal/rivals.md.
 */
package io.leeway.simulation.rivals;
