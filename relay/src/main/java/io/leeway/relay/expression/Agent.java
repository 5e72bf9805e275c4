package io.leeway.relay.expression;

import java.net.InetSocketAddress;

/** The running agent of an enrolled source. */
public record Agent(
    String id,
    int position,
    InetSocketAddress address,
    long incarnation,
    AgentExpressions expressions) {}
