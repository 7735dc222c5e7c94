package io.interlock.server.http.events;

import io.interlock.archive.Archive;
import io.interlock.console.view.GridView;

/**
 * What one round of the {@link EventHub} publishes.
 *
 * @param startNs an instant before the linearizable reads that yielded the other components
 * @param lastVersion the version of the last entry of {@code archive} that belongs to the round
 */
record Publication(long round, long startNs, GridView view, EventFrame frame, Archive archive, long lastVersion) {}
