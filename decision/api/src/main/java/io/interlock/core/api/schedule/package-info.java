/** Schedules, plans and remedies as the API exchanges them, and the cumulative check of a schedule. */
package io.interlock.core.api.schedule;
