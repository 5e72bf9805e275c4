package io.leeway.catalog.zookeeper;

import io.leeway.protocol.seal.Expiry;
import java.util.List;

/**
 * A member of the catalog, as a coordinator finds it.
 *
 * @param serving whether a write through it was just committed, which needs it to be up to date and
 *     in the quorum
 * @param hasLostWrites whether it was refused for that when it last answered
 * @param keys its certificate, as last seen; empty without TLS
 * @param ensembleSize how many members the catalog says that it has, or zero if that is unknown
 */
public record MemberHealth(
    String address, boolean serving, boolean hasLostWrites, List<Expiry> keys, int ensembleSize) {}
