package io.interlock.core.decider.check;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Permit;
import io.interlock.core.api.PermitBasis;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.RejectedException;
import io.interlock.core.api.RuleMode;
import io.interlock.core.api.RuleModes;
import io.interlock.core.api.Tag;
import io.interlock.core.explain.CommandEvaluator;
import io.interlock.core.explain.Hazards;
import io.interlock.core.explain.ReasonClause;
import io.interlock.core.explain.RefusalText;
import io.interlock.core.explain.Remedies;
import io.interlock.core.explain.Verdict;
import io.interlock.core.explain.Verdict.Preemption;
import io.interlock.core.kernel.Authorization;
import io.interlock.core.kernel.Claim;
import io.interlock.core.kernel.CommandRequest;
import io.interlock.core.kernel.logic.SwitchMovement;
import io.interlock.core.kernel.network.Command;
import io.interlock.core.kernel.network.OutstandingCommand;
import io.interlock.core.loading.DcLoadFlow;
import io.interlock.core.model.Action;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.IdIndex;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.SectionSet;
import io.interlock.core.prover.search.ProofCodec;
import io.interlock.core.prover.topology.TopologyState;
import io.interlock.core.state.InterlockState;
import io.interlock.core.state.log.EncodedProof;
import io.interlock.core.state.log.PermitRecord;
import io.interlock.core.state.supervision.Supervision;
import io.interlock.core.state.table.NetworkTables;
import io.interlock.core.state.table.TrackedPermit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the {@link CommandEvaluator} to the tables of the state: ages, tags, section versions and permits. */
public final class SafetyChecker {
    /** Logged with each decision. It must increase with each release in which any verdict can differ. */
    public static final int EVALUATOR_VERSION = 5;

    private final Supervision supervision;
    private final NetworkTables tables;
    private final GridModel model;
    private final RuleModes modes;
    private final long logTimeMs;
    private final CommandEvaluator evaluator;
    private final @Nullable EncodedProof loggedProof;
    private final @Nullable ReleaseCheck releaseCheck;
    private final LoadingCheck loadingCheck;
    private final @Nullable SearchResults searchResults;

    /**
     * Creates a checker with the rule modes and tags of {@code state}.
     *
     * @param checksReleases false for a plan, which no override lets pass a withdrawal, and which therefore checks releases and loading itself
     * @param loggedProof unless null, it replaces the search for the proofs of a command's own rules
     * @param searchResults unless null, it records or replaces the work of the evaluator, and {@code topology} must not change
     */
    public SafetyChecker(
            InterlockState state,
            TopologyState topology,
            boolean checksReleases,
            long logTimeMs,
            @Nullable EncodedProof loggedProof,
            @Nullable SearchResults searchResults) {
        this.searchResults = searchResults;
        this.loggedProof = loggedProof;
        supervision = state.getSupervision();
        tables = state.getTables();
        this.model = topology.getModel();
        modes = state.getRuleModes();
        this.logTimeMs = logTimeMs;
        evaluator = new CommandEvaluator(topology, modes, new StationAges(tables, logTimeMs));
        releaseCheck = checksReleases ? new ReleaseCheck(state, topology, evaluator, loggedProof == null) : null;
        loadingCheck = new LoadingCheck(state, topology, evaluator, logTimeMs, loggedProof != null);
    }

    /** Returns the command on the switch {@code deviceId}, or throws {@link RejectedException}. */
    public Command resolveCommand(String deviceId, Action action, boolean synchronize) {
        int device = model.getPoints().findIndex(deviceId);
        if (device == IdIndex.ABSENT) {
            throw RejectedException.createNotFound("device", deviceId);
        }
        if (!model.isSwitch(device)) {
            throw RejectedException.createInvalid(
                    "device '" + deviceId + "' is a voltage sensor and cannot be switched");
        }
        return createCommand(model, device, action, synchronize);
    }

    /** Ignores {@code synchronize} where {@code device} does not support it. */
    public static Command createCommand(GridModel model, int device, Action action, boolean synchronize) {
        return new Command(
                device,
                action,
                synchronize && action == Action.CLOSE && model.getSwitch(device).synchroCheck());
    }

    public Verdict checkCommand(Command command) {
        return checkCommand(command, List.of());
    }

    public Verdict checkCommand(Command command, List<Reason> overriddenReasons) {
        for (OutstandingCommand reservation : tables.grid().getTopology().getOutstanding(command.device())) {
            TrackedPermit tracked = tables.permits().findPermit(reservation.permitId());
            // A permit that can no longer be dispatched must not delay an opening.
            if (isOpening(command)
                    && !reservation.isDispatched()
                    && tracked != null
                    && !tracked.isAtOldestLevel()
                    && findChangedSection(tracked.record()) != IdIndex.ABSENT) {
                return completeVerdict(
                        command,
                        evaluateCommand(command, reservation.permitId(), overriddenReasons),
                        List.of(new Preemption(reservation.permitId(), ReasonCode.SECTION_CHANGED, false)));
            }
        }
        return completeVerdict(command, evaluateCommand(command, null, overriddenReasons), List.of());
    }

    public Verdict recheckPermit(Permit permit, List<Reason> overriddenReasons) {
        Command command = tables.permits().getCommand(permit);
        return completeVerdict(command, evaluateCommand(command, permit.id(), overriddenReasons), List.of());
    }

    /** As {@link #recheckPermit}, for a dispatch that is refused anyway. It omits what concerns other permits if the rules pass. */
    public Verdict recheckOwnRules(Permit permit, List<Reason> overriddenReasons) {
        CommandRequest request = createRequest(tables.permits().getCommand(permit), permit.id(), overriddenReasons);
        Verdict verdict = getResult(
                Verdict.class,
                List.of(request, overriddenReasons),
                () -> Objects.requireNonNullElse(
                        tables.grid()
                                .getTopology()
                                .getWorkspace()
                                .runUntilRulesPass(() -> evaluateRequest(request, overriddenReasons)),
                        new Verdict(List.of(), null, List.of(), List.of())));
        return completeVerdict(request.command(), verdict, List.of());
    }

    /** For plans: returns the reasons and notes of BRANCH_OVERLOAD alone, for the flows that {@code flowSupplier} gives this topology. */
    public Verdict checkLoading(Command command, Supplier<DcLoadFlow> flowSupplier) {
        return loadingCheck.checkStudiedCommand(command, flowSupplier);
    }

    public CommandEvaluator getEvaluator() {
        return evaluator;
    }

    /** Returns the reasons against applying a portable earth at {@code node}. */
    public List<Reason> checkPortableEarth(int node) {
        return selectTagReasons(evaluator.checkPortableEarth(node));
    }

    /** For plans, which place no tag: as {@link #checkPortableEarth}, without conflicts with permits. */
    public List<Reason> checkIsolation(int node) {
        return selectTagReasons(evaluator.checkIsolation(node));
    }

    private static List<Reason> selectTagReasons(List<Reason> reasons) {
        return reasons.stream()
                // No switching can clear EARTH_BOUNDARY_LOAD, and a tag has no override.
                .filter(reason -> reason.mode() == RuleMode.LOCKED || reason.code() != ReasonCode.EARTH_BOUNDARY_LOAD)
                .toList();
    }

    /**
     * Returns a section that has changed since the permit in {@code record} was issued, and that its command affected then
     * or affects now; or {@link IdIndex#ABSENT}.
     */
    public int findChangedSection(PermitRecord record) {
        long issueVersion = record.permit().networkVersion();
        int section = findChangedSection(record.affectedSections(), issueVersion);
        return section != IdIndex.ABSENT
                ? section
                : findChangedSection(findAffectedSections(tables.permits().getCommand(record.permit())), issueVersion);
    }

    private int findChangedSection(SectionSet sections, long version) {
        return sections.findFirst(section -> tables.grid().getSectionVersion(section) > version);
    }

    public SectionSet findAffectedSections(Command command) {
        return getResult(SectionSet.class, command, () -> evaluator.findAffectedSections(command));
    }

    /** {@code waiver} is null unless {@code approval} depends on an override. A verification needs no basis, and gets null. */
    public @Nullable PermitBasis explainApproval(Verdict.Approval approval, PermitBasis.@Nullable Waiver waiver) {
        if (loggedProof != null) {
            return null;
        }
        return getResult(
                PermitBasis.class,
                Arrays.asList(approval.authorization(), waiver),
                () -> evaluator.explainApproval(approval, waiver));
    }

    public EncodedProof encodeProof(Verdict.Approval approval) {
        if (loggedProof != null) {
            return loggedProof;
        }
        Command command = approval.authorization().getRequest().command();
        return getResult(
                EncodedProof.class,
                approval.authorization(),
                () -> new EncodedProof(
                        ProofCodec.encodeProofs(model, SwitchMovement.of(model, command), approval.proofs())));
    }

    private <T> T getResult(Class<T> type, Object input, Supplier<T> search) {
        return searchResults == null ? search.get() : searchResults.getResult(type, input, search);
    }

    private Verdict evaluateCommand(Command command, @Nullable String permitId, List<Reason> overriddenReasons) {
        CommandRequest request = createRequest(command, permitId, overriddenReasons);
        boolean isTagged = tables.grid().getTopology().isTagged(command.device());
        return getResult(
                Verdict.class,
                List.of(request, overriddenReasons, isTagged),
                () -> evaluateRequest(request, overriddenReasons));
    }

    private CommandRequest createRequest(Command command, @Nullable String permitId, List<Reason> overriddenReasons) {
        return new CommandRequest(command, permitId, OverrideScope.collectWaivers(model, overriddenReasons), modes);
    }

    private Verdict evaluateRequest(CommandRequest request, List<Reason> overriddenReasons) {
        Command command = request.command();
        Verdict verdict = (loggedProof == null
                        ? evaluator
                        : evaluator.withLoggedProofs(
                                ProofCodec.decodeProofs(model, SwitchMovement.of(model, command), loggedProof.bytes())))
                .checkRequest(request);
        Verdict bound = bindToAuthorization(verdict, request);
        return releaseCheck == null
                ? bound
                : loadingCheck.extendVerdict(
                        command, releaseCheck.extendVerdict(command, bound, overriddenReasons), overriddenReasons);
    }

    /** The evaluator is not trusted, so the kernel's authorization says what is permitted, and which permits are voided. */
    public static Verdict bindToAuthorization(Verdict verdict, CommandRequest request) {
        if (verdict.approval() == null) {
            return verdict;
        }
        Authorization authorization = verdict.approval().authorization();
        if (!authorization.getRequest().equals(request)) {
            throw new IllegalStateException(
                    "the kernel authorized " + authorization.getRequest() + ", expected " + request);
        }
        Map<String, Preemption> preemptions = new TreeMap<>();
        for (Claim conflict : authorization.getPreemptions()) {
            String permitId = requireNonNull(conflict.permit()).permitId();
            preemptions.put(permitId, new Preemption(permitId, conflict.rule(), true));
        }
        verdict.preemptions().forEach(explained -> preemptions.replace(explained.permitId(), explained));
        return new Verdict(verdict.reasons(), verdict.approval(), List.copyOf(preemptions.values()), verdict.notes());
    }

    private Verdict completeVerdict(Command command, Verdict verdict, List<Preemption> ownDevicePreemptions) {
        List<Reason> reasons = new ArrayList<>();
        ModelDefinition.Switch device = model.getSwitch(command.device());
        String addressDefect =
                supervision.getCommissioning(device.station(), tables).findAddressDefect(device.id());
        if (addressDefect != null) {
            reasons.add(createReason(ReasonCode.ADDRESS_UNVERIFIED, command, addressDefect));
        }
        for (Tag tag : tables.tags().getDeviceTags(command.device())) {
            ReasonClause finding =
                    ReasonClause.of("it has the do-not-operate tag " + tag.id()).withTag(tag.owners(), tag.note());
            reasons.add(createReason(ReasonCode.TAGGED, command, finding));
        }
        verdict.reasons().forEach(reason -> reasons.add(addRemainingWait(command, reason)));
        List<Preemption> preemptions = new ArrayList<>(ownDevicePreemptions);
        for (Preemption preemption : verdict.preemptions()) {
            // A pending command has no permit yet.
            TrackedPermit tracked = tables.permits().findPermit(preemption.permitId());
            if (tracked != null && tracked.isAtOldestLevel()) {
                reasons.add(explainUnpreemptiblePermit(command, tracked.getPermit(), preemption.code()));
                break;
            }
            preemptions.add(preemption);
        }
        return new Verdict(
                Reason.sortByPrecedence(reasons),
                reasons.size() == verdict.reasons().size() ? verdict.approval() : null,
                preemptions,
                verdict.notes());
    }

    private Reason addRemainingWait(Command command, Reason reason) {
        TrackedPermit tracked = reason.conflict() == null
                ? null
                : tables.permits().findPermit(reason.conflict().permitId());
        if (tracked == null) {
            return reason;
        }
        Permit permit = tracked.getPermit();
        if (!permit.state().isOutstanding()) {
            long waitMs = tracked.getWindowEndMs() - logTimeMs;
            String sentence = "Permit %s is %s, but its station has not confirmed that the drive has stopped"
                    .formatted(permit.id(), permit.state());
            return waitMs > 0
                    ? reason.withDetail(
                            sentence + "; its operating window ends in " + Math.ceilDiv(waitMs, 1_000) + " s.", waitMs)
                    : reason.withDetail(sentence + ".", null);
        }
        return isOpening(command)
                        && reason.code() == ReasonCode.PERMIT_CONFLICT
                        && tracked.getPermit().state().isInField()
                        && !tracked.isAtOldestLevel()
                ? reason.withRemainingWait(tracked.getWindowEndMs() - logTimeMs)
                : reason;
    }

    /** Format level 1 has no entry that voids another permit. */
    private Reason explainUnpreemptiblePermit(Command opening, Permit permit, ReasonCode rule) {
        String cause = "permit %s of %s could then %s, and cannot be preempted during the upgrade"
                .formatted(permit.id(), permit.holder(), Hazards.getHazard(rule));
        return formatRefusal(
                        ReasonCode.PERMIT_CONFLICT,
                        opening,
                        ReasonClause.of(cause),
                        Remedies.getRemedy(ReasonCode.PERMIT_CONFLICT))
                .toReason(
                        ReasonCode.PERMIT_CONFLICT,
                        Certainty.POSSIBLE,
                        new Reason.Conflict(permit.id(), permit.holder(), permit.device()));
    }

    private boolean isOpening(Command command) {
        return command.action().isOpening(model.getSwitchKind(command.device()));
    }

    public Reason createReason(ReasonCode code, Command command, String cause) {
        return createReason(code, command, ReasonClause.of(cause));
    }

    public Reason createReason(ReasonCode code, Command command, ReasonClause finding) {
        return createReason(code, command, finding, Remedies.getRemedy(code));
    }

    public Reason createReason(ReasonCode code, Command command, ReasonClause finding, String remedy) {
        return formatRefusal(code, command, finding, remedy).toReason(code, Certainty.CERTAIN, null);
    }

    private RefusalText formatRefusal(ReasonCode code, Command command, ReasonClause finding, String remedy) {
        return RefusalText.of(model, SwitchMovement.of(model, command), code, finding, remedy);
    }
}
