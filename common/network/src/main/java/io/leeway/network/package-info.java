/**
 * Threads, timers and sockets for state machines. A machine and all of its sockets belong to one
 * event loop, so nothing on the path of a report takes a lock or changes threads.
 */
package io.leeway.network;
