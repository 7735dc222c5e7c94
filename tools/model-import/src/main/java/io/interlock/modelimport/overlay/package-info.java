/** The overlay file: an engineer's additions to an export, which each import applies again. */
package io.interlock.modelimport.overlay;
