/** Studies and plans switching sequences on a copy of the live state. Nothing here yields a permit. */
package io.interlock.core.schedule;
