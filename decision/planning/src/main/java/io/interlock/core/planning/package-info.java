/** What all planners share: checked construction, minimization, side effects and reversal. */
package io.interlock.core.planning;
