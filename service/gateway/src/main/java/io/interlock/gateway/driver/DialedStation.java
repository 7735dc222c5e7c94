package io.interlock.gateway.driver;

import java.util.Map;

/** The settings of a station and its rows of the point list, without their protocol. */
public interface DialedStation {
    StationSettings settings();

    PointLayout createLayout();

    /** Returns the canonical line of each row by its point. A verification holds only while that line is unchanged. */
    Map<String, String> formatRows();

    default String getId() {
        return settings().station();
    }
}
