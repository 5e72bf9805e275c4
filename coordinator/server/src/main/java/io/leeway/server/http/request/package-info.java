/** What all endpoints share: routing, authorization, parsing, errors and limits on clients. */
package io.leeway.server.http.request;
