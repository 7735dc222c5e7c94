/** The interface and the common parts of station protocols. */
package io.interlock.gateway.driver;
