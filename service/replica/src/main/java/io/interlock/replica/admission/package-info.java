/** Admission control: the bounds on pending requests, and fairness between users. */
package io.interlock.replica.admission;
