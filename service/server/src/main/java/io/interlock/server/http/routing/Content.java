package io.interlock.server.http.routing;

import io.interlock.protocol.codec.Json;
import io.interlock.protocol.http.ApiHeaders;
import io.vertx.core.buffer.Buffer;

/** An encoded response body. Large replies are encoded on a worker thread, so that they do not delay commands. */
public record Content(String mediaType, Buffer body) {
    public static Content encodeJson(Object value) {
        return new Content(ApiHeaders.JSON, Buffer.buffer(Json.write(value)));
    }
}
