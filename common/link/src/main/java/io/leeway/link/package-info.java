/** What relays and coordinators say to each other, over ordered connections that may break. */
package io.leeway.link;
