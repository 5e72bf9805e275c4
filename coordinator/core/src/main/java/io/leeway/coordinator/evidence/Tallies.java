package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.ExpressionDigest;
import java.util.List;

/** An {@link ExpressionDigest}, as its session has decoded it. */
public record Tallies(RelaySession session, long instantUs, List<ExpressionDigest.Group> groups) {}
