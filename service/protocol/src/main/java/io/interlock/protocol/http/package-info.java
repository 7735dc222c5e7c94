/** Types of the HTTP API that the server and the client share and that are not part of the replicated state. */
package io.interlock.protocol.http;
