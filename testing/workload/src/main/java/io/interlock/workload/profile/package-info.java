/** Joins the timings of a workload with the replicas' profiles, to show where the time goes. */
package io.interlock.workload.profile;
