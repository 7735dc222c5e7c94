/** The master's requests, and the matching of responses with them. */
package io.interlock.dnp3.master;
