/** Who counts: immutable versions of the fleet, and which of its sources a selector picks. */
package io.leeway.model.roster;
