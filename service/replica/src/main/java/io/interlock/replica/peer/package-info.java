/** The messages that replicas exchange beside the replicated log. */
package io.interlock.replica.peer;
