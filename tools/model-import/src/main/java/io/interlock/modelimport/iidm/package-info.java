/** Reads node-breaker IIDM through PowSyBl. */
package io.interlock.modelimport.iidm;
