/** The life of a dispatched command at a station whose protocol cannot identify commands, for every driver. */
package io.interlock.gateway.command;
