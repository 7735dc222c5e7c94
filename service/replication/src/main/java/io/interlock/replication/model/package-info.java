/** The immutable values of consensus and their binary encoding. */
package io.interlock.replication.model;
