/** IEC 60870-5-104 codec, link layer and point lists. */
package io.interlock.iec104;
