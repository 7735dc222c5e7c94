/**
 * Interprets each outstation at one fenced owner, and reports it as numbered records through a write-ahead log. It knows no
 * protocol.  See journal/field-path.md.
 */
package io.interlock.gateway.owner;
