/** Cluster configuration, certificates and local process supervision. */
package io.interlock.deployment;
