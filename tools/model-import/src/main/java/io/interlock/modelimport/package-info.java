/** IIDM and CGMES import. */
package io.interlock.modelimport;
