package io.interlock.core.topology;

/** Assumed states for some points, on top of a topology state that stays unchanged. */
@FunctionalInterface
public interface Overlay {
    Overlay EMPTY = point -> PointState.UNCERTAIN;
    Overlay ALL_ACTIVE = point -> PointState.ACTIVE;
    Overlay ALL_INACTIVE = point -> PointState.INACTIVE;

    /** The overlay {@code base} with the state of one device replaced. */
    record Forced(int device, PointState state, Overlay base) implements Overlay {
        @Override
        public PointState getState(int point) {
            return point == device ? state : base.getState(point);
        }
    }

    /** Returns the assumed state of {@code point}, or UNCERTAIN if this overlay makes no assumption. */
    PointState getState(int point);

    /** Returns this overlay without the positions that {@link #withPosition} has added. */
    default Overlay getUnforcedBase() {
        return this instanceof Forced forced ? forced.base().getUnforcedBase() : this;
    }

    default Overlay withPosition(int device, boolean closed) {
        return new Forced(device, PointState.of(closed), this);
    }

    /** Returns an overlay that consults {@code fallback} where this one makes no assumption. */
    default Overlay withFallback(Overlay fallback) {
        return point -> {
            PointState state = getState(point);
            return state == PointState.UNCERTAIN ? fallback.getState(point) : state;
        };
    }
}
