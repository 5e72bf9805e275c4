/**
 * Sends alerts to Alertmanager. Every coordinator compares what an Alertmanager holds with what it
 * knows, and posts the difference. So the Alertmanager is the only memory of what is firing, and a
 * failover has nothing to hand over.
 */
package io.leeway.server.alerting;
