package io.interlock.benchmarks.trace;

/** Traffic that makes searches long. Rates are those for 4,200 stations, and scale with the grid. */
enum HardCase {
    ROUTINE(Condition.NORMAL, Focus.GRID, 0, 600, 2_000),
    /** Operators reclose around a dead area and between islands. */
    BLACKOUT(Condition.BLACKOUT, Focus.GRID, 0, 600, 8_000),
    /** As {@code bench --scenario reclosing}: most tripped breakers have a permit, and the dead area stays dead. */
    RECLOSING(Condition.BLACKOUT, Focus.BLACKOUT_BOUNDARY, 0, 800, 2_000),
    DEAD_AREA(Condition.BLACKOUT, Focus.DEAD_AREA, 0, 600, 8_000),
    /** The storm's line breakers have just tripped, and may all reclose. */
    AUTO_RECLOSE(Condition.STORM, Focus.GRID, 20, 600, 8_000),
    RESTORATION(Condition.STORM, Focus.GRID, 20, 600, 8_000),
    HALF_SILENT(Condition.STORM, Focus.GRID, 50, 600, 8_000),
    /** After three fifths of the time, half of the stations fall silent under their permits. */
    MASS_SILENCE(Condition.STORM, Focus.GRID, 0, 600, 8_000),
    /** After three fifths of the time, a tenth of the lines trip. */
    MASS_TRIP(Condition.STORM, Focus.GRID, 20, 600, 8_000),
    BURST(Condition.STORM, Focus.GRID, 20, 3_000, 1_000),
    RECLOSE_BURST(Condition.STORM, Focus.TRIPPED_BREAKERS, 20, 3_000, 5_000),
    HOT_STATIONS(Condition.STORM, Focus.HOT_STATIONS, 20, 600, 8_000);

    static final int STATION_COUNT = 4_200;
    static final int HOLD_COUNT = 5_000;

    final Condition condition;
    final Focus focus;
    final int silentPercent;
    final int commandsPerSecond;

    /** The median time from a permit to its dispatch. */
    final int dispatchDelayMs;

    /** The state of the grid before the first command. */
    enum Condition {
        NORMAL,
        BLACKOUT,
        STORM
    }

    /** The devices that operators command. */
    enum Focus {
        GRID,
        DEAD_AREA,
        TRIPPED_BREAKERS,
        /** A quarter of the commands close a tripped breaker and are cancelled late. The others are routine. */
        BLACKOUT_BOUNDARY,
        /** The five largest stations that report. */
        HOT_STATIONS
    }

    HardCase(Condition condition, Focus focus, int silentPercent, int commandsPerSecond, int dispatchDelayMs) {
        this.condition = condition;
        this.focus = focus;
        this.silentPercent = silentPercent;
        this.commandsPerSecond = commandsPerSecond;
        this.dispatchDelayMs = dispatchDelayMs;
    }
}
