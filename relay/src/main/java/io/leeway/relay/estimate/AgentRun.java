package io.leeway.relay.estimate;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * The run of an agent that the relay believes to speak for a source.
 *
 * @param position the source's in the session's roster
 * @param gauges metric names, in the order that its messages use
 */
public record AgentRun(
    int position, InetSocketAddress address, long incarnation, List<String> gauges) {}
