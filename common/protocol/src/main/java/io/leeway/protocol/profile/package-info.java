/** Says which metric names each job of a server has, as agents tell it and the catalog keeps it. */
package io.leeway.protocol.profile;
