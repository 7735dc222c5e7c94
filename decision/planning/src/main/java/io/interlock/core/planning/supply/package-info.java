/** Plans that restore supply after a blackout. */
package io.interlock.core.planning.supply;
