/** HTTP clients of the service and of the simulator. */
package io.interlock.faultharness.client;
