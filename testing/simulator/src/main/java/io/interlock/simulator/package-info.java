/** Field simulator: substations and an independent physical model. */
package io.interlock.simulator;
