package io.leeway.relay.expression;

import io.leeway.model.roster.Member;
import java.net.InetSocketAddress;

/**
 * The running agent of an enrolled source.
 *
 * @param member as the agent's hello describes it
 * @param fingerprint that of {@code member}
 */
public record RunningAgent(
    Member member,
    long fingerprint,
    int position,
    InetSocketAddress address,
    long incarnation,
    AgentExpressions expressions) {}
