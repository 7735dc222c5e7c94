/** The route table, one class for each topic. It drives both the server and the API description. */
package io.interlock.server.http.routes;
