/** A copy of the live state on which commands are checked and applied. Nothing here yields a permit. */
package io.interlock.core.planning.study;
