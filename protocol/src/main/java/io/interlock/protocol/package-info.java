/** File formats, wire messages and their codecs. */
package io.interlock.protocol;
