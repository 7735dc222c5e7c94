package io.interlock.protocol.http;

/** An element whose name or id matches a search, with a station whose diagram shows it. */
public record SearchHit(Kind kind, String id, String name, String station, String stationName) {
    /** The model list that holds the element, in the order of search results. A busbar is a node that is named as one. */
    public enum Kind {
        STATION,
        LINE,
        TRANSFORMER,
        BUSBAR,
        SWITCH,
        SENSOR,
        LOAD,
        NODE
    }
}
