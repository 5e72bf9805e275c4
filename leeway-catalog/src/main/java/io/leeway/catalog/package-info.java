/**
 * The catalog's log, kept in ZooKeeper.
 *
 * <p>A coordinator holds a {@link io.leeway.catalog.ZooKeeperLog}, which works with any ensemble. A
 * {@link io.leeway.catalog.CatalogMember} is one server of the ensemble that Leeway bundles.
 */
package io.leeway.catalog;
