/** Endpoints that read a query's current, fresh or recent answers. */
package io.leeway.server.http.answers;
