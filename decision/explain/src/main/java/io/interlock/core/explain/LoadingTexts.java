package io.interlock.core.explain;

import static java.util.Objects.requireNonNull;

import io.interlock.core.api.Certainty;
import io.interlock.core.api.Reason;
import io.interlock.core.api.ReasonCode;
import io.interlock.core.api.Reference;
import io.interlock.core.api.RuleMode;
import io.interlock.core.loading.BranchLoading;
import io.interlock.core.loading.LoadingVerdict.Doubt;
import io.interlock.core.loading.LoadingVerdict.DoubtKind;
import io.interlock.core.loading.LoadingVerdict.Overload;
import io.interlock.core.loading.LoadingVerdict.Risk;
import io.interlock.core.model.GridModel;
import io.interlock.core.model.ModelDefinition;
import io.interlock.core.model.PowerPoints;
import io.interlock.core.model.PowerReadings;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reasons and notes of BRANCH_OVERLOAD, for one command. Each list of overloads has the highest first. */
public final class LoadingTexts {
    private static final int MAX_DESCRIBED_COUNT = 3;

    private final ReasonWriter writer;
    private final PowerReadings readings;
    private final GridModel model;

    LoadingTexts(ReasonWriter writer, PowerReadings readings) {
        this.writer = writer;
        this.readings = readings;
        model = writer.state().getModel();
    }

    /** Returns the element that stands for {@code branch} in the path of a reason. */
    public static Reason.PathElement createElement(GridModel model, int branch) {
        ModelDefinition.Branch definition = BranchLoading.getDefinition(model, branch);
        return new Reason.PathElement(
                BranchLoading.isLine(model, branch) ? Reason.ElementType.LINE : Reason.ElementType.TRANSFORMER,
                definition.id(),
                model.getNode(model.getNodes().requireIndex(definition.nodes().getFirst()))
                        .station());
    }

    /** Returns the reason for {@code overloads} that hold whatever is unknown. */
    public Reason explainOverloads(List<Overload> overloads) {
        IntList permitDevices = overloads.getFirst().permitDevices();
        IntList closes = IntArrayList.toList(permitDevices
                .intStream()
                .filter(device -> !writer.state().getReading(device).isActive()));
        boolean isCertain =
                overloads.stream().anyMatch(overload -> overload.permitDevices().isEmpty());
        return writer.createReason(
                ReasonCode.BRANCH_OVERLOAD,
                RuleMode.OVERRIDABLE,
                new Dependency(isCertain ? Certainty.CERTAIN : Certainty.POSSIBLE, false, permitDevices, closes, false),
                new ViolationDetail(
                        describeOverloads(MessageTemplate.BRANCH_OVERLOAD, overloads),
                        new EvidencePath.Evidence(listElements(overloads), IntList.of(), null),
                        List.of()));
    }

    /** Returns the reason for {@code overloads} that each have a doubt. */
    public Reason explainPossibleOverloads(List<Overload> overloads) {
        Doubt doubt = requireNonNull(overloads.getFirst().doubt());
        boolean isSwitch = doubt.kind() == DoubtKind.UNKNOWN_SWITCH;
        RefusalText text = RefusalText.of(
                model,
                writer.movement(),
                ReasonCode.BRANCH_OVERLOAD,
                describeOverloads(MessageTemplate.POSSIBLE_OVERLOAD, overloads)
                        .withCondition(describeDoubt(doubt), "so"),
                isSwitch
                        ? Uncertainty.ofPoint(writer.state(), writer.texts().getAges(), doubt.index())
                                .getRemedy()
                        : "have the measurements checked");
        return new Reason(
                ReasonCode.BRANCH_OVERLOAD,
                RuleMode.OVERRIDABLE,
                Certainty.POSSIBLE,
                text.message(),
                listElements(overloads),
                isSwitch ? List.of(writer.texts().createUnknownDevice(doubt.index())) : List.of(),
                null,
                List.of(),
                true,
                false,
                null,
                text.references());
    }

    /** Returns the note of an opening that passes because of {@code doubt}. {@code overload} is its highest possible one, or null. */
    public String describeSkippedCheck(Doubt doubt, @Nullable Overload overload) {
        String note = MessageTemplate.LOADING_NOT_CHECKED.formatText(
                Map.of("cause", describeDoubt(doubt).clause()));
        return overload == null
                ? note
                : note + " At worst, "
                        + describeLoading(MessageTemplate.POSSIBLE_OVERLOAD, overload.loading())
                                .clause() + ".";
    }

    public String describeMarginalLoading(BranchLoading loading) {
        return MessageTemplate.MARGINAL_LOADING.formatText(Map.of(
                "finding",
                describeLoading(MessageTemplate.BRANCH_OVERLOAD, loading).clause()));
    }

    public String describeHighLoading(BranchLoading loading) {
        return MessageTemplate.HIGH_LOADING.formatText(Map.of(
                "finding",
                describeLoading(MessageTemplate.BRANCH_OVERLOAD, loading).clause()));
    }

    public static String describeRisk(Risk risk) {
        return MessageTemplate.valueOf(risk.kind().name())
                .formatText(Map.of("value", Long.toString((long) Math.ceil(risk.value()))));
    }

    private List<Reason.PathElement> listElements(List<Overload> overloads) {
        return overloads.stream()
                .map(overload -> createElement(model, overload.loading().branch()))
                .toList();
    }

    private ReasonClause describeOverloads(MessageTemplate template, List<Overload> overloads) {
        ReasonClause finding = describeLoading(template, overloads.getFirst().loading());
        for (Overload overload : overloads.subList(1, Math.min(overloads.size(), MAX_DESCRIBED_COUNT))) {
            ReasonClause further = describeLoading(
                    overload.permitDevices().isEmpty() ? template : MessageTemplate.POSSIBLE_OVERLOAD,
                    overload.loading());
            finding = finding.withDetail(further.withClause("Also, " + further.clause()));
        }
        int furtherCount = overloads.size() - MAX_DESCRIBED_COUNT;
        return furtherCount <= 0
                ? finding
                : finding.withDetail(ReasonClause.of(
                        MessageTemplate.FURTHER_OVERLOADS.formatText(Map.of("count", Integer.toString(furtherCount)))));
    }

    private ReasonClause describeLoading(MessageTemplate template, BranchLoading loading) {
        int node = model.getNodes()
                .requireIndex(BranchLoading.getDefinition(model, loading.branch())
                        .nodes()
                        .getFirst());
        Reference branch = Reference.of(
                model,
                BranchLoading.describeBranch(model, loading.branch()),
                model.getNodes().getId(node),
                model.getNodeStation(node));
        return ReasonClause.of(
                template.formatText(Map.of(
                        "branch", branch.text(),
                        "before", Long.toString(Math.round(loading.getBeforePercent())),
                        "after", Long.toString(Math.round(loading.getAfterPercent())))),
                branch);
    }

    private ReasonClause describeDoubt(Doubt doubt) {
        if (doubt.kind() == DoubtKind.UNKNOWN_SWITCH) {
            Reference device = Reference.ofPoint(model, doubt.index());
            return ReasonClause.of(
                    MessageTemplate.UNKNOWN_POSITION.formatText(Map.of(
                            "device", device.text(), "cause", writer.texts().describeCause(doubt.index()))),
                    device);
        }
        PowerPoints points = model.getPowerPoints();
        String station = model.getStations().getName(points.getStation(doubt.index()));
        int element = points.getElement(doubt.index());
        String equipment = switch (points.getKind(doubt.index())) {
            case LINE -> BranchLoading.describeBranch(model, element);
            case TRANSFORMER ->
                BranchLoading.describeBranch(
                        model, model.getDefinition().lines().size() + element);
            case LOAD -> "load " + model.getLoads().getName(element);
            case SOURCE -> "source " + model.getSources().getName(element);
        };
        Reference target = Reference.of(
                model,
                equipment + " at " + station,
                model.getNodes().getId(points.getNode(doubt.index())),
                points.getStation(doubt.index()));
        MessageTemplate template = doubt.kind() == DoubtKind.INCONSISTENT_POWER
                ? MessageTemplate.INCONSISTENT_POWER
                : readings.getQuality(doubt.index()) == PowerReadings.Quality.STALE
                        ? MessageTemplate.STALE_POWER
                        : MessageTemplate.INVALID_POWER;
        return ReasonClause.of(template.formatText(Map.of("target", target.text())), target);
    }
}
