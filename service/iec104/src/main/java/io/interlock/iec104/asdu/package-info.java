/** Application service data units and their encoding. */
package io.interlock.iec104.asdu;
