/** A cluster of child processes on this machine: starting, measuring, hurting and ending them. */
package io.leeway.bench.local;
