/** The templates of an alert's labels and annotations, in the language of Prometheus's rules. */
package io.leeway.model.template;
