package io.interlock.protocol.http;

/** An element whose name or id matches a search, with a station whose diagram shows it. */
public record SearchHit(Kind kind, String id, String name, String station, String stationName) {
    /** The model list that holds the element. */
    public enum Kind {
        STATION,
        LINE,
        TRANSFORMER,
        SWITCH,
        SENSOR
    }
}
