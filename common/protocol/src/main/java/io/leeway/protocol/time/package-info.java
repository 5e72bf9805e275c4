/** Time as an interval: what each host can prove about it, and the timetable built on it. */
package io.leeway.protocol.time;
