/** The harness's own reading of the model file and of the switching rules. */
package io.interlock.faultharness.grid;
