package io.leeway.relay.expression;

import java.net.InetSocketAddress;

/** The running agent of an enrolled source. */
public record RunningAgent(
    String id,
    int position,
    InetSocketAddress address,
    long incarnation,
    AgentExpressions expressions) {}
