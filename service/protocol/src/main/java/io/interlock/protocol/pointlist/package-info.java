/** What the point lists of all station protocols share. */
package io.interlock.protocol.pointlist;
