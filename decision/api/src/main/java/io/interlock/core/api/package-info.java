/** The requests, replies and views of the service. The same records are JSON bodies, log content and archive rows. */
package io.interlock.core.api;
