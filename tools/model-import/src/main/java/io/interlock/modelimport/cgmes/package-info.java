/** Reads the EQ, boundary and SSH profiles of CGMES 2.4 and 3.0. */
package io.interlock.modelimport.cgmes;
