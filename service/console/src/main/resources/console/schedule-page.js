// Studies a schedule or a plan, and takes the operator through its steps. Each step gets its own permit.

import { callApi, postQuery } from "./api.js";
import { CommandFlow } from "./command-flow.js";
import { createCommandView } from "./command-view.js";
import { openDialog } from "./dialog.js";
import { createBadge, createButton, createElement, setChildren, showError, updateChildren } from "./dom.js";
import { COMMAND_COLUMNS, createLiveTable } from "./live-table.js";
import { createReasons } from "./reasons.js";

const PASTE_FIELD = {
  name: "text",
  label: "Rows from a spreadsheet, with the header",
  multiline: true,
  required: true,
  placeholder: "device,action,synchronize,note",
};

// The schedule outlives the page, so that the operator can look at a station between steps.
let study = null;
let flow = null;

const summary = createElement("div");
const stepPanel = createElement("aside");
const stepTable = createLiveTable(
  "Steps",
  {
    Step: (row) => row.number,
    ...COMMAND_COLUMNS,
    Note: (row) => [row.synchronize && "Synchronize. ", row.note],
    Study: (row) => [createBadge(row.needsOverride ? "NEEDS_OVERRIDE" : row.outcome), createReasons(row)],
    Progress: (row) =>
      row.number <= study.completedCount + 1 && createBadge(row.number > study.completedCount ? "NEXT" : "COMPLETED"),
  },
  () => study?.report?.steps.map((result) => ({ ...result, ...result.step })) ?? [],
);

export async function openPlan(title, plan) {
  const report = plan.steps.length > 0 ? await postQuery("/v1/schedules", { steps: plan.steps }) : null;
  setStudy({ title, plan, report });
  location.hash = "#schedule";
}

async function checkSchedule(title, content) {
  setStudy({ title, plan: null, report: await callApi("POST", "/v1/schedules", content) });
}

function createConclusion({ safe, executable, steps }) {
  if (safe) {
    return createBadge("SAFE");
  }
  const overrideNumbers = steps.filter((step) => step.needsOverride).map((step) => step.number);
  return executable
    ? [createBadge("NEEDS_OVERRIDE"), ` for step ${overrideNumbers.join(", ")}`]
    : [createBadge("UNSAFE"), ` from step ${steps.length}; later steps were not studied`];
}

function setStudy(newStudy) {
  study = { ...newStudy, completedCount: 0 };
  const { title, plan, report } = study;
  setChildren(
    summary,
    createElement("h1", {}, title),
    report
      ? createElement(
          "p",
          { class: "study" },
          createConclusion(report),
          createElement("small", {}, ` at version ${report.networkVersion}`),
        )
      : createElement("p", { class: "note" }, plan.obstacle ?? "The goal is already reached."),
    plan && createReasons(plan),
  );
  startNextStep();
}

function startNextStep() {
  const step = study.report?.executable && study.report.steps[study.completedCount]?.step;
  flow = step
    ? new CommandFlow({ device: step.device, action: step.action, synchronize: step.synchronize }, renderStep)
    : null;
  setChildren(stepPanel);
  stepTable.reloadRows();
  renderStep();
}

function renderStep() {
  if (flow?.permit?.state === "COMPLETED") {
    study.completedCount++;
    startNextStep();
  } else if (flow) {
    const hasEnded = ["EXPIRED", "CANCELLED", "VOIDED", "FAILED", "RELEASED"].includes(flow.permit?.state);
    updateChildren(
      stepPanel,
      createElement("h2", {}, `Step ${study.completedCount + 1}: ${flow.command.action} ${flow.command.device}`),
      createCommandView(flow),
      hasEnded && createButton("Repeat the step", startNextStep),
    );
  } else {
    setChildren(
      stepPanel,
      createElement(
        "p",
        { class: "muted" },
        study?.report?.executable
          ? "All steps are completed."
          : "A schedule can be run once each step is safe or can be overridden.",
      ),
    );
  }
}

export function createSchedulePage() {
  const fileInput = createElement("input", { type: "file", accept: ".csv,.json,.txt", hidden: true });
  fileInput.addEventListener("change", async () => {
    const [file] = fileInput.files;
    await checkSchedule(file.name, file).catch(showError);
    fileInput.value = "";
  });
  const toolbar = createElement(
    "div",
    { class: "toolbar" },
    fileInput,
    createButton("Open a CSV or JSON file…", () => fileInput.click()),
    createButton("Paste rows…", () =>
      openDialog("Check a schedule", [PASTE_FIELD], "Check", ({ text }) => checkSchedule("Pasted schedule", text)),
    ),
    createElement("small", {}, "For a plan, select a line, transformer or busbar in a station."),
  );
  renderStep();
  return {
    element: createElement(
      "div",
      { class: "split-page" },
      toolbar,
      createElement("div", { class: "page" }, summary, stepTable.element),
      stepPanel,
    ),
    query: { types: "heartbeat" },
    onEvent: () => flow?.refreshState(),
  };
}
