/** JSON, binary and CSV codecs, and bounded file access. */
package io.interlock.protocol.codec;
