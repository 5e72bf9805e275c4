/**
 * The catalog's log, kept in ZooKeeper.
 *
 * <p>A coordinator holds a {@link io.leeway.catalog.zookeeper.ZooKeeperLog}, which works with any
 * ensemble. It has a {@code MemberLink} to each member, sends every {@code Request} through {@code
 * Ensemble}, and leaves confirming to {@code Confirmations}, delivery to {@code LogReader} and
 * compaction to {@code Snapshots}.
 *
 * <p>A {@link io.leeway.catalog.zookeeper.CatalogMember} is one server of the ensemble that Leeway
 * bundles: a {@code GuardedPeer} on a {@code MemberDisk}. Its {@code VoteGuard} keeps it from
 * voting after a start until a {@code StatusSurvey} of the others' {@code MemberStatus} shows that
 * this can lose nothing.
 */
package io.leeway.catalog.zookeeper;
