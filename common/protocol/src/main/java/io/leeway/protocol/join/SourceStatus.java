package io.leeway.protocol.join;

/**
 * What a relay that is linked to its coordinator knows of one source id.
 *
 * @param nowUs the latest that the cluster's time can be. The relay's own wall clock may be wrong
 * @param active whether this relay is the one that serves the zone's agents
 * @param reporting whether an agent with this id was heard within a lease, enrolled or not
 */
public record SourceStatus(long nowUs, boolean active, boolean enrolled, boolean reporting) {}
