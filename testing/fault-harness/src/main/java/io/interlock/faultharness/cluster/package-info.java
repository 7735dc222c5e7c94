/** A local cluster whose processes, links, clocks and disks can fail. Only this package uses code of the service. */
package io.interlock.faultharness.cluster;
