package io.leeway.relay.expression;

import java.net.InetSocketAddress;

/** The run of an agent that last said hello for an enrolled source. */
public record RunningAgent(
    String source,
    int position,
    InetSocketAddress address,
    long incarnation,
    AgentExpressions expressions) {}
