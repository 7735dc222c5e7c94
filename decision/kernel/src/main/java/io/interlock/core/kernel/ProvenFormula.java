package io.interlock.core.kernel;

import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.Facts;
import io.interlock.core.kernel.network.Support;
import io.interlock.core.model.GridModel;

/**
 * The checked fact that, in one model, one formula of one command is false on all facts that agree with {@code support}.
 * Only the kernel creates one, and it is immutable, so it stays true wherever a {@link SupportCache} keeps it.
 */
public final class ProvenFormula {
    /** Twice the index of the device, plus 1 for a close. */
    public final int commandIndex;

    /** Identifies the formula among those of one {@link #commandIndex}. */
    public final int id;

    public final Support support;
    private final GridModel model;

    /** {@code number} is that of a {@link Category}, or the complement of a rule's ordinal for that whole rule. */
    ProvenFormula(GridModel model, Command command, int number, Support support) {
        this.model = model;
        this.support = support;
        commandIndex = computeIndex(command);
        id = computeId(command, number);
    }

    /** Returns whether this proves {@code obligation} on {@code facts}, whichever readings it was found on. */
    boolean provesObligation(Obligation obligation, Facts facts) {
        Command command = obligation.permit().command();
        boolean isSameFormula =
                id == computeId(command, ~obligation.category().rule().ordinal())
                        || (id | 1) == computeId(command, obligation.category().getNumber() | 1);
        boolean isSameCommand = commandIndex == computeIndex(command) && model.equals(facts.getModel());
        return isSameFormula && isSameCommand && support.agreesWith(facts);
    }

    private static int computeId(Command command, int number) {
        return (number & 0xffff) | (command.synchronize() ? 1 << 16 : 0);
    }

    static int computeIndex(Command command) {
        return 2 * command.device() + (command.isClose() ? 1 : 0);
    }
}
