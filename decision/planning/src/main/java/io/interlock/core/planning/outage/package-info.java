/** Plans that take one line, transformer or busbar out of service, or return it. */
package io.interlock.core.planning.outage;
