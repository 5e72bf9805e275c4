/**
 * The daemon's config file, which docs/agent.md describes, and the strict reading of TOML that the
 * command line shares.
 */
package io.leeway.daemon.config;
