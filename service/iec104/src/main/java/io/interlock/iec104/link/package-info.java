/** The link layer: frames, sequence numbers, windows and timers. */
package io.interlock.iec104.link;
