/** The commands that make and change a cluster's folder of keys. */
package io.leeway.cli.keys;
