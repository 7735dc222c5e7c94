/** Bounded reading of untrusted directories, archives and XML. */
package io.interlock.modelimport.input;
