/** The layout of the network diagram, which has a point for each station. */
package io.interlock.console.network;
