package io.interlock.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.interlock.protocol.codec.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/** Parses the server-sent events that a replica writes: one {@code data} line for each event, and LF as the line end. */
final class EventParser extends OutputStream {
    private static final int MAX_BATCH_BYTES = 128 << 20;

    /** Receives the events that preceded an {@code id} line. */
    interface BatchHandler {
        void handleBatch(List<ServerEvent> events, String id) throws IOException;
    }

    private final BatchHandler handler;
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private final List<ServerEvent> events = new ArrayList<>();
    private String type = "";
    private int batchBytes;

    EventParser(BatchHandler handler) {
        this.handler = handler;
    }

    @Override
    public void write(int value) throws IOException {
        if (++batchBytes > MAX_BATCH_BYTES) {
            throw new IOException("the events between two ids exceed " + MAX_BATCH_BYTES + " bytes");
        }
        if (value != '\n') {
            line.write(value);
            return;
        }
        String[] field = line.toString(UTF_8).split(": ", 2);
        line.reset();
        if (field.length == 2) {
            handleField(field[0], field[1]);
        }
    }

    private void handleField(String name, String value) throws IOException {
        if (name.equals("event")) {
            type = value;
        } else if (name.equals("data") && !type.equals("heartbeat")) {
            events.add(new ServerEvent(type, Json.read(value.getBytes(UTF_8), JsonNode.class)));
        } else if (name.equals("id")) {
            handler.handleBatch(List.copyOf(events), value);
            events.clear();
            batchBytes = 0;
        }
    }
}
