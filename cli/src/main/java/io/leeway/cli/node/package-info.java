/**
 * The commands that run one of a cluster's processes: an agent, a relay, a coordinator or a catalog
 * member.
 */
package io.leeway.cli.node;
