/** Derives the OpenAPI description from the route table and the record types. */
package io.interlock.server.http.openapi;
