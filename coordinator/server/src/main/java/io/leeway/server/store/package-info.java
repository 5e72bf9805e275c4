/**
 * Entries on disk, found by key and time, in files that have a version and checksums. Nothing here
 * knows what an entry says, and every call may wait for the disk.
 */
package io.leeway.server.store;
