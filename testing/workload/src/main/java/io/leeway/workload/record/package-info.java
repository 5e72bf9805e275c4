/**
 * A record: what happened when some system ran a workload. Times are microseconds since the Unix
 * epoch unless said otherwise. {@link io.leeway.workload.record.RecordFolder} lists the files.
 */
package io.leeway.workload.record;
