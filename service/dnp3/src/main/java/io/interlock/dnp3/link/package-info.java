/** The data link layer and the transport function, which carry application fragments over a byte stream. */
package io.interlock.dnp3.link;
