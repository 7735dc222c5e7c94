package io.interlock.gateway.driver;

import io.interlock.gateway.stream.PointImage;
import io.interlock.gateway.stream.RawValue;
import java.util.List;

/**
 * The switches and sensors of one station, without the addresses of its protocol.
 *
 * @param maxCommandDelayMs how long after its deadline the station may still accept a command
 * @param powerPoints their indexes continue those of {@code points}
 */
public record PointLayout(
        String station,
        StationProfile profile,
        long maxCommandDelayMs,
        List<Point> points,
        List<PowerPoint> powerPoints) {
    /**
     * A switch or sensor.
     *
     * @param pollGroup the poll that returns it
     * @param contactCount 2 for a switch with a closed and an open contact, in that order; otherwise 1
     * @param canSynchronize true for a switch with an address that closes it through a synchronizer
     */
    public record Point(String id, boolean isSensor, int pollGroup, int contactCount, boolean canSynchronize) {}

    /** A terminal whose active power the station measures. */
    public record PowerPoint(String id, int pollGroup) {}

    /** Returns the groups that have a switch or sensor. */
    public List<Integer> listPollGroups() {
        return points.stream().map(Point::pollGroup).distinct().toList();
    }

    /** Returns an image in which every point has bad quality. */
    public PointImage createImage() {
        return new PointImage(points.stream()
                .map(point -> new PointImage.Declaration(
                        point.id(), point.isSensor(), RawValue.getBadQuality(point.isSensor())))
                .toList());
    }
}
