/** One-off questions, their recent answers, and the names of the fleet's metrics and labels. */
package io.leeway.server.http.question;
