/**
 * The messages between a gateway and a replica, one {@code BinaryCodec} value in each length-prefixed frame.
 *
 * <p>A gateway dials every replica, and its certificate names it. It sends only to the replica whose heartbeat has the
 * highest term. A replica that is not the leader sends nothing and ignores what it receives.
 */
package io.interlock.protocol.gateway;
