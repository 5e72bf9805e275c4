/** Issues and rotates what the other processes are given. None of it runs in a cluster. */
package io.leeway.security.authority;
