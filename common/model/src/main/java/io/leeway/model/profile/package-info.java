/** Finds the servers whose profiles may have the series that a term seeks. */
package io.leeway.model.profile;
