/** What workloads and records are made of: folders, JSON lines and tables of words. */
package io.leeway.workload.files;
