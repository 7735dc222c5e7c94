package io.interlock.core.api;

import io.interlock.core.model.GridModel;

/**
 * A piece of equipment that a message names.
 *
 * @param text the substring of the message that names it
 * @param id the id of a point, load, source, node or portable earth
 */
public record Reference(String text, String id, String station, String stationName) {
    public static Reference ofPoint(GridModel model, int point) {
        return of(model, model.describePoint(point), model.getPoints().getId(point), model.getPointStation(point));
    }

    /** Refers to the first node of {@code section}. */
    public static Reference ofSection(GridModel model, int section) {
        int node = model.getSectionNodes(section).getInt(0);
        return of(model, model.describeSection(section), model.getNodes().getId(node), model.getNodeStation(node));
    }

    public static Reference of(GridModel model, String text, String id, int station) {
        return new Reference(
                text,
                id,
                model.getStations().getId(station),
                model.getStations().getName(station));
    }
}
