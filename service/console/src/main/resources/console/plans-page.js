// Plans outages, remedies, reversals and the restoration of supply. Each request is in the URL.

import { encodePath, getResource, postQuery } from "./api.js";
import { createField } from "./dialog.js";
import { createElement, createTabs } from "./dom.js";
import { resolveElement } from "./element-names.js";
import { createNote, formatUrl } from "./page-parts.js";
import { createReasons } from "./reasons.js";
import { createReleasesPage } from "./releases.js";
import { createPlanNotes, createScheduleView, createStudy, createStudyPage } from "./schedule-view.js";
import { createSourcesPage } from "./sources.js";
import { STUDY_OPTIONS } from "./step-report.js";
import { createSupplyStudy } from "./supply-plan.js";

const GOALS = { ISOLATE_AND_EARTH: "Isolate and earth", RESTORE: "Return to service" };

const OUTAGE_FIELDS = [
  { name: "goal", label: "Goal", options: GOALS },
  { name: "equipment", label: "Equipment", options: { LINE: "line", TRANSFORMER: "transformer", BUSBAR: "busbar" } },
  { name: "id", label: "Name or id", required: true },
  { name: "furtherOut", label: "Isolate beyond tagged or unknown switches", type: "checkbox" },
  { name: "closeNormallyOpen", label: "Also close normally open ends", type: "checkbox" },
];

const PERCENT_INPUT = { type: "number", min: 1, max: 100, step: "any" };
const SUPPLY_FIELDS = [
  { name: "scope", label: "Restore supply to", options: { grid: "everything", station: "a station", load: "a load" } },
  { name: "name", label: "Name or id" },
  { name: "maxStepPercent", label: "Largest step, % of capacity", placeholder: 10, ...PERCENT_INPUT },
  { name: "maxIslandPercent", label: "Island load, % of capacity", placeholder: 90, ...PERCENT_INPUT },
];

function createRequestForm(tab, fields, parameters) {
  function submitForm(event) {
    event.preventDefault();
    const url = formatUrl("plans", [["tab", tab], ...new FormData(event.target)]);
    if (url === location.hash) {
      dispatchEvent(new HashChangeEvent("hashchange"));
    } else {
      location.hash = url;
    }
  }
  const bindField = (field) =>
    createField({
      ...field,
      ...(field.type === "checkbox" ? { checked: parameters.has(field.name) } : { value: parameters.get(field.name) }),
    });
  return createElement(
    "form",
    { class: "filters plan-request", onsubmit: submitForm },
    fields.map(bindField),
    createElement("button", { class: "primary" }, "Plan"),
  );
}

async function createPlanView(title, plan, requiresApproval = false) {
  const details = [
    createPlanNotes("Side effects", plan.sideEffects),
    createPlanNotes("Left undone", plan.undone),
    createPlanNotes("Not returned by a reversal", plan.reversal?.undone ?? []),
  ];
  if (plan.steps.length === 0) {
    const hasUndone = plan.undone.length > 0;
    return [
      createNote(plan.obstacle ?? (hasUndone ? "The plan has no steps." : "The goal is already reached.")),
      createReasons({ reasons: plan.reasons }),
      details,
    ];
  }
  return createScheduleView(
    title,
    await postQuery("/v1/schedules", { steps: plan.steps }, STUDY_OPTIONS),
    details.some(Boolean) ? details : createElement("p", {}, "The plan has no side effects and leaves nothing undone."),
    requiresApproval,
  );
}

function createOutageStudy(parameters) {
  const { goal, equipment, id } = Object.fromEntries(parameters);
  const title = `${GOALS[goal]}: ${id.trim()}`;
  return createStudy(title, "Plan again", async () => {
    const element = await resolveElement(equipment === "BUSBAR" ? ["BUSBAR", "NODE"] : [equipment], id);
    const request = {
      goal,
      equipment,
      id: element.id,
      furtherOut: parameters.has("furtherOut"),
      closeNormallyOpen: parameters.has("closeNormallyOpen"),
    };
    return createPlanView(title, await postQuery("/v1/plans", request, STUDY_OPTIONS));
  });
}

function createRemedyStudy(parameters) {
  const { device, action } = Object.fromEntries(parameters);
  const title = `Clear the refusal of ${action} ${device}`;
  return createStudy(title, "Plan again", async () => {
    const request = { device, action, synchronize: parameters.has("synchronize") };
    const { reasons, plan, clearsRefusal, advice } = await postQuery("/v1/remedies", request, STUDY_OPTIONS);
    return [
      createReasons({ reasons }),
      !plan && createNote(reasons.length === 0 ? "The command is now permitted." : "No switching clears this refusal."),
      plan && !clearsRefusal && createNote("The command stays refused. These steps have its effect further out."),
      createPlanNotes("Other actions", advice),
      plan && (await createPlanView(title, plan)),
    ];
  });
}

function createReversalStudy(parameters) {
  const orderId = parameters.get("reverse");
  const title = `Reversal: ${parameters.get("title") ?? orderId}`;
  return createStudy(title, "Plan again", async () =>
    createPlanView(
      title,
      await getResource(encodePath`/v1/orders/${orderId}/reversal`, STUDY_OPTIONS),
      parameters.has("approved"),
    ),
  );
}

export function createPlansPage({ parameters }) {
  if (parameters.has("reverse")) {
    return createStudyPage(createReversalStudy(parameters));
  }
  if (parameters.has("device")) {
    return createStudyPage(createRemedyStudy(parameters));
  }
  const { selectedName, element } = createTabs(["Equipment", "Supply", "Releases", "Sources"], parameters);
  if (selectedName === "Releases") {
    return createReleasesPage(element, parameters);
  }
  if (selectedName === "Sources") {
    return createSourcesPage(element, parameters);
  }
  const [fields, study] =
    selectedName === "Supply"
      ? [SUPPLY_FIELDS, parameters.has("scope") && createSupplyStudy(parameters)]
      : [OUTAGE_FIELDS, parameters.has("id") && createOutageStudy(parameters)];
  return createStudyPage(study, element, createRequestForm(selectedName, fields, parameters));
}
