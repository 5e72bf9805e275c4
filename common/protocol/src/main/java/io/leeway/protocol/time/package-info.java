/** Time as an interval: how each host bounds the true time, and the timetable of a beat. */
package io.leeway.protocol.time;
