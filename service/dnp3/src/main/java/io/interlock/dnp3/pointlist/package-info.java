/** Point lists, which map the ids of a model to an outstation's indexes. */
package io.interlock.dnp3.pointlist;
