/** Point lists, which map the ids of a model to addresses. */
package io.interlock.iec104.pointlist;
