// A checked list of steps that can be stored as a switching order. Only an order can be run.

import { submitRequest } from "./api.js";
import { createActions, findOperatorObstacle } from "./authority.js";
import { openDialog } from "./dialog.js";
import {
  createBadge,
  createButton,
  createElement,
  createLongList,
  formatConstant,
  formatTime,
  setChildren,
} from "./dom.js";
import { createLiveTable } from "./live-table.js";
import { createNote, formatUrl } from "./page-parts.js";
import {
  createAuthorityWarning,
  createConclusion,
  createVerdict,
  listReportRows,
  listUnauthorizedRows,
  STEP_COLUMNS,
} from "./step-report.js";

const MAX_TITLE_LENGTH = 256;
/** The number of elements that the message of a plan's note names. */
const NAMED_ELEMENT_COUNT = 10;

export const APPROVAL_FIELD = {
  name: "requireApproval",
  label: "Require a second operator's approval",
  type: "checkbox",
};

function openStoreDialog(title, steps, requiresApproval) {
  const titleField = {
    name: "title",
    label: "Title",
    required: true,
    maxlength: MAX_TITLE_LENGTH,
    value: title.slice(0, MAX_TITLE_LENGTH),
  };
  const approvalField = { ...APPROVAL_FIELD, checked: requiresApproval, disabled: requiresApproval };
  openDialog("Store as a switching order", [titleField, approvalField], "Store", async (values) => {
    const request = {
      title: values.title,
      steps,
      requireApproval: requiresApproval || Boolean(values.requireApproval),
    };
    const { id } = await submitRequest("POST", "/v1/orders", request);
    location.hash = formatUrl("orders", { id });
  });
}

/** `details` is shown between the conclusion of `report` and its steps. */
export function createScheduleView(title, report, details, requiresApproval = false) {
  const rows = listReportRows(report);
  const steps = report.steps.map((result) => result.step);
  const table = createLiveTable("Steps", { ...STEP_COLUMNS, Check: createVerdict }, () => rows, {
    isCurrentRow: (row) => !report.executable && row === rows.at(-1),
  });
  table.reloadRows();
  return [
    createConclusion(report),
    createAuthorityWarning(listUnauthorizedRows(rows).map((row) => row.number)),
    details,
    createActions(
      report.executable ? findOperatorObstacle() : "Each step must be safe or overridable.",
      createButton("Store as order…", () => openStoreDialog(title, steps, requiresApproval), "primary"),
    ),
    table.element,
  ];
}

/** Returns a section with the `notes` of a plan, and all the elements that each one concerns. */
export function createPlanNotes(title, notes) {
  const createPlanNote = ({ kind, message, ids }) =>
    createNote(
      createElement("small", {}, `${formatConstant(kind)}: `),
      message,
      ids.length > NAMED_ELEMENT_COUNT &&
        createElement(
          "details",
          {},
          createElement("summary", {}, `All ${ids.length} ids`),
          createLongList(ids, Infinity),
        ),
    );
  return notes.length > 0 && createElement("section", {}, createElement("h2", {}, title), notes.map(createPlanNote));
}

let releaseCount = 0;

/** Records a release, a withdrawal or the mark of a source. It arrives as a notice, which no page receives. */
export function countRelease() {
  releaseCount++;
}

function isNetworkChange(type, data) {
  if (type === "overview") {
    return data.stations.length > 0 || Object.keys(data.lines).length > 0;
  }
  return type !== "change" || data.resource.state === "APPLIED";
}

/**
 * Returns `{element, onEvent}` of a section that shows the content which `compute(refresh)` resolves to, or else only
 * its error, and marks it once the network changes. The button `refreshLabel` computes it again.
 */
export function createStudy(title, refreshLabel, compute) {
  const content = createElement("div", { class: "study-content" });
  const warning = createElement("div", { class: "study-warning" });
  const time = createElement("time", { class: "muted" });
  let runCount = 0;
  let isDue = false;
  let computedReleaseCount = releaseCount;
  function refresh() {
    runCount++;
    isDue = true;
    setChildren(warning);
    setChildren(time);
    setChildren(content, createElement("p", { class: "muted" }, "Computing…"));
  }

  /** It starts at a heartbeat, so that the stream reports every change that the result may lack. */
  async function computeContent() {
    const runNumber = runCount;
    isDue = false;
    computedReleaseCount = releaseCount;
    setChildren(time, `As of ${formatTime(Date.now())}`);
    const result = await compute(refresh).catch((error) =>
      createElement("p", { class: "reason", role: "alert" }, error.message),
    );
    if (runNumber === runCount) {
      setChildren(content, result);
    }
  }

  function onEvent(type, data) {
    const hasChanged = type === "heartbeat" ? releaseCount !== computedReleaseCount : isNetworkChange(type, data);
    if (isDue && type === "heartbeat") {
      computeContent();
    } else if (!isDue && !warning.hasChildNodes() && hasChanged) {
      setChildren(
        warning,
        createNote(
          createBadge("OUTDATED"),
          ` The network may have changed since this result. Choose "${refreshLabel}".`,
        ),
      );
    }
  }

  refresh();
  const heading = createElement(
    "div",
    { class: "heading" },
    createElement("h1", {}, title),
    createButton(refreshLabel, refresh),
    time,
  );
  return { element: createElement("section", {}, heading, warning, content), onEvent };
}

/** `controls` precede the `study`, which is false while none is requested. */
export function createStudyPage(study, ...controls) {
  return {
    element: createElement("div", { class: "page" }, controls, study.element),
    query: { types: study ? "movement,permit,tag,change,commissioning,overview" : "heartbeat" },
    onEvent: (type, data) => study.onEvent?.(type, data),
  };
}
