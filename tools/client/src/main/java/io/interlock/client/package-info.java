/** Java client with failover and idempotent retries. */
package io.interlock.client;
