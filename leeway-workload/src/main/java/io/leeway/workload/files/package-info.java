/**
 * The two kinds of file of which workloads and records are made: JSON lines and tables of words.
 */
package io.leeway.workload.files;
