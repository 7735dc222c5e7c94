/** Event loops, framed connections and mutual TLS. */
package io.interlock.transport;
