/** Interprets the data of IEC 104 stations for gateways that may all poll, and that exchange their unconfirmed events. */
package io.interlock.gateway.eventexchange;
