package io.interlock.modelimport.assembly;

import io.interlock.modelimport.overlay.Question;
import io.interlock.modelimport.overlay.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Lists what neither the export nor the overlay says, as the rows of a starter overlay. */
public final class QuestionFinder {
    private static final String SOURCE_BREAKER_CLASS = "source_breaker";

    private final SourceNetwork network;
    private final List<Question> classQuestions = new ArrayList<>();
    private final List<Question> elementQuestions = new ArrayList<>();

    private QuestionFinder(SourceNetwork network) {
        this.network = network;
    }

    /** Gives a class to the breakers that a source reaches without passing another one. */
    static void classifySourceBreakers(SourceNetwork network) {
        Set<String> sourceZones =
                new EquipmentGraph(network).findSuppliedNodes(item -> item.role() != EquipmentRole.BREAKER);
        network.getEquipment().stream()
                .filter(item -> item.role() == EquipmentRole.BREAKER
                        && item.nodes().stream().anyMatch(sourceZones::contains))
                .forEach(item -> network.addClass(SOURCE_BREAKER_CLASS, item.id()));
    }

    /** Returns the questions about whole classes of the assembled {@code network}, then those about single elements. */
    public static List<Question> findQuestions(SourceNetwork network) {
        QuestionFinder finder = new QuestionFinder(network);
        for (EquipmentRole role :
                List.of(EquipmentRole.DISCONNECTOR, EquipmentRole.LOAD_BREAK_SWITCH, EquipmentRole.BREAKER)) {
            finder.askAboutClass(
                    Setting.KIND,
                    EarthResolver.getUnconfirmedClass(role),
                    "Cannot be closed until confirmed: " + role + " or EARTHING_SWITCH?");
        }
        finder.askAboutClass(
                Setting.INFEED,
                ImportWarning.INFEED_LOAD.getClassName(),
                "Can feed in (yes or no)? It is a source until answered.");
        finder.askAboutClass(
                Setting.INFEED,
                ImportWarning.BOUNDARY_UNCONFIRMED.getClassName(),
                "Can a network outside the export feed this node (yes or no)? It is a source until answered.");
        finder.askAboutClass(
                Setting.SYNCHRO_CHECK,
                SOURCE_BREAKER_CLASS,
                "Has a synchronizer (yes or no)? Reconnecting a source needs one.");
        finder.askAboutClass(
                Setting.EXTERNAL_NETWORK,
                ImportWarning.BOUNDARY_SOURCE.getClassName(),
                "Name of the neighboring grid? Sources with one name count as synchronous.");
        finder.askAboutClass(
                Setting.KEEP,
                ImportWarning.CLOSED_LINK.getClassName(),
                "A real switch that its station reports (yes or no)? Until yes, it is plain wire, and no plan can isolate with it.");
        finder.askAboutClass(Setting.REMOVE, ImportWarning.OPEN_LINK.getClassName(), "Permanently open (yes or no)?");
        finder.askAboutMissingRole(EquipmentRole.EARTHING_SWITCH, Setting.ADD_EARTHING_SWITCH, "an earthing switch");
        finder.askAboutMissingRole(EquipmentRole.VOLTAGE_SENSOR, Setting.ADD_SENSOR, "a voltage sensor");
        finder.classQuestions.addAll(finder.elementQuestions);
        return List.copyOf(finder.classQuestions);
    }

    private void askAboutClass(Setting setting, String className, String text) {
        List<Question> questions = network.getEquipment().stream()
                .filter(item -> item.role() != EquipmentRole.REMOVED
                        && network.hasClass(className, item)
                        // A switch is in an unconfirmed class only if no row has confirmed its kind.
                        && (setting == Setting.KIND
                                || network.findRow(setting, item).isEmpty()))
                .map(item -> new Question(
                        setting,
                        item.id(),
                        "",
                        "%s: %s at %s"
                                .formatted(
                                        className,
                                        item.getLabel(),
                                        network.getLocation(item.nodes().getFirst())
                                                .station())))
                .toList();
        if (!questions.isEmpty()) {
            classQuestions.add(new Question(
                    setting,
                    "",
                    className,
                    text + " Unanswered: " + questions.size() + ", such as '"
                            + questions.getFirst().id() + "'."));
            elementQuestions.addAll(questions);
        }
    }

    private void askAboutMissingRole(EquipmentRole role, Setting setting, String device) {
        if (network.getEquipment().stream()
                .noneMatch(item ->
                        item.role() == role || !network.findRows(setting, item).isEmpty())) {
            classQuestions.add(new Question(
                    setting, "", "line", "Has each line end " + device + " (yes or no)? The export has none."));
        }
    }
}
