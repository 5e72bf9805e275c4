/** What a running process proves itself with, and how it judges others. See SECURITY.md. */
package io.leeway.security;
