package dev.shardlog.simulator;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.SettingsCommand;
import java.util.Optional;

/** How a seeded run copies the brokers' log to the bucket. */
public enum Archiving {
    /** No setting is changed. A run is too short for any segment to leave the brokers. */
    DEFAULT,
    /** Each segment moves to the bucket as soon as it has ended. */
    AT_ONCE,
    /** Nothing is copied. */
    OFF;

    /**
     * Of eleven seeds, five move at once, and three copy nothing. Of those with disasters, every other copies nothing, since the
     * copy fills most of what lost brokers leave open.
     */
    static Archiving of(long seed) {
        boolean moves = seed % 11 < 5;
        boolean isOff = seed >= Simulation.FIRST_WITH_DISASTERS ? seed % 2 == 1 : !moves && seed % 11 < 8;
        return isOff ? OFF : moves ? AT_ONCE : DEFAULT;
    }

    public Optional<Command> setting() {
        return switch (this) {
            case DEFAULT -> Optional.empty();
            case AT_ONCE -> Optional.of(SettingsCommand.Configure.retainingOnBrokers(1));
            case OFF -> Optional.of(SettingsCommand.Configure.archiving(false));
        };
    }
}
