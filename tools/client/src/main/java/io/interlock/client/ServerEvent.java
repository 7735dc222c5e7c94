package io.interlock.client;

import com.fasterxml.jackson.databind.JsonNode;

/** One event of {@code GET /v1/events}. The form of {@code data} depends on {@code type}. */
public record ServerEvent(String type, JsonNode data) {}
