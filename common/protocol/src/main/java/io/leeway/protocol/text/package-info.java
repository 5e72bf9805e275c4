/** How people write values, alike in options and in config files. */
package io.leeway.protocol.text;
