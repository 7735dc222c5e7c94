/** Turns the equipment that a reader found into a model, independently of the source format. */
package io.interlock.modelimport.assembly;
