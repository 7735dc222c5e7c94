// The side panel of the selected equipment. The selection outlives the page, so that a refusal stays highlighted while
// the operator follows its path into other stations.

import { proposeChange } from "./administration-page.js";
import { postQuery, submitRequest } from "./api.js";
import { CommandFlow } from "./command-flow.js";
import { createCommandView } from "./command-view.js";
import { openDialog } from "./dialog.js";
import {
  createBadge,
  createButton,
  createElement,
  createStationLink,
  formatConstant,
  setChildren,
  updateChildren,
} from "./dom.js";
import { getTagField, isPoint, isSwitch, isTagOn } from "./equipment.js";
import { openPlan } from "./schedule-page.js";
import { getStationName } from "./station-names.js";
import { createTagActions } from "./tags-page.js";

const PLANNED_KINDS = ["LINE", "TRANSFORMER", "BUSBAR"];

const element = createElement("aside");
let currentUser = null;
let selected = null;
let flow = null;
let stationState = null;
let onHighlightChange = () => {};

/** Returns the panel for a new station page. `listener` gets what that page's diagram must highlight. */
export function attachPanel(user, listener) {
  currentUser = user;
  onHighlightChange = listener;
  updatePanel(null);
  return element;
}

export function updatePanel(state) {
  stationState = state;
  renderPanel();
}

export function refreshCommand() {
  flow?.refreshState();
}

export function selectEquipment(equipment) {
  selected = { ...equipment, station: stationState.station };
  const action = stationState.readings[equipment.id] === "OPEN" ? "CLOSE" : "OPEN";
  startCommand(isSwitch(equipment) ? { device: equipment.id, action, synchronize: false } : null);
}

function startCommand(command) {
  flow = command && new CommandFlow(command, renderPanel);
  setChildren(element);
  renderPanel();
  refreshCommand();
}

function renderPanel() {
  const isLocal = stationState !== null && selected?.station === stationState.station;
  if (selected) {
    updateChildren(
      element,
      stationState !== null &&
        !isLocal &&
        createElement(
          "p",
          { class: "note remote-selection" },
          `The selection is at ${getStationName(selected.station)}, not at the station shown.`,
        ),
      createHeading(),
      isLocal && createLiveState(),
      flow && [createActionChoice(), createCommandView(flow)],
      isLocal && createTools(),
    );
  } else {
    updateChildren(
      element,
      createElement(
        "p",
        { class: "muted" },
        "Select a switch to preview a command, or a line, transformer or busbar to tag it or plan an outage.",
      ),
    );
  }
  const showsPreview = !flow?.decision || flow.permit?.state === "ISSUED";
  onHighlightChange({
    equipment: selected,
    reasons: (flow?.decision ?? flow?.preview)?.reasons ?? [],
    colorChanges: (showsPreview && flow?.preview?.colorChanges) || [],
  });
}

function createHeading() {
  const createLink = (station) => createStationLink(getStationName(station), station);
  return [
    createElement("h2", {}, selected.name),
    createElement(
      "p",
      { class: "muted" },
      `${formatConstant(selected.kind)} at `,
      createLink(selected.station),
      ` · ${selected.id}`,
    ),
    selected.kind === "LINE" &&
      createElement("div", { class: "links" }, "Leads to:", selected.remoteStations.map(createLink)),
  ];
}

function createLiveState() {
  const color = stationState.sections[selected.section];
  const reading = isPoint(selected) && stationState.readings[selected.id];
  const otherPermits = stationState.permits.filter(
    (permit) => permit.device === selected.id && permit.id !== flow?.permit?.id,
  );
  return [
    reading
      ? createElement("p", {}, "Reads ", createBadge(reading))
      : color &&
        createElement("p", {}, color.certainty === "POSSIBLE" ? "Possibly " : "Certainly ", createBadge(color.color)),
    otherPermits.map((permit) =>
      createElement(
        "p",
        { class: "note" },
        createElement("a", { href: "#permits" }, `Permit of ${permit.holder} to ${formatConstant(permit.action)}`),
        " ",
        createBadge(permit.state),
      ),
    ),
    stationState.tags
      .filter((tag) => isTagOn(tag, selected))
      .map((tag) =>
        createElement(
          "div",
          { class: "reason", "data-key": tag.id },
          createElement("p", {}, createBadge(tag.kind), ` ${tag.note} (${tag.owners.join(", ")})`),
          createTagActions(tag, currentUser),
        ),
      ),
  ];
}

function createActionChoice() {
  const choices = [
    ["Open", "OPEN", false],
    ["Close", "CLOSE", false],
    selected.synchroCheck && ["Synchronize", "CLOSE", true],
  ];
  return createElement(
    "div",
    { class: "choice" },
    choices.filter(Boolean).map(([label, action, synchronize]) => {
      const isActive = flow.command.action === action && flow.command.synchronize === synchronize;
      return createButton(
        label,
        () => startCommand({ device: selected.id, action, synchronize }),
        isActive ? "active" : "",
      );
    }),
  );
}

function createTools() {
  const tagKinds = isSwitch(selected) ? ["DO_NOT_OPERATE"] : ["HOLD", "PORTABLE_EARTH"];
  return createElement(
    "div",
    { class: "actions tools" },
    PLANNED_KINDS.includes(selected.kind) && [
      createButton("Plan isolation", () => requestPlan("ISOLATE_AND_EARTH")),
      createButton("Plan restoration", () => requestPlan("RESTORE")),
    ],
    getTagField(selected) && tagKinds.map((kind) => createButton(`Add ${formatConstant(kind)}…`, () => addTag(kind))),
    selected.kind === "SENSOR" && createButton("Take out of service…", suspendSensor),
  );
}

async function requestPlan(goal) {
  const title = `Plan: ${formatConstant(goal)} ${selected.name}`;
  await openPlan(title, await postQuery("/v1/plans", { goal, equipment: selected.kind, id: selected.id }));
}

function addTag(kind) {
  const target = { [getTagField(selected)]: selected.id };
  openDialog(
    `Add ${formatConstant(kind)} to ${selected.name}`,
    [{ name: "note", label: "Note", required: true }],
    "Add",
    ({ note }) => submitRequest("POST", "/v1/tags", { kind, note, ...target }),
  );
}

function suspendSensor() {
  const sensor = selected.id;
  proposeChange(
    `Take ${selected.name} out of service`,
    [{ name: "minutes", label: "Minutes", type: "number", min: 1, value: 60, required: true }],
    ({ minutes }) => ({ type: "suspendSensor", sensor, durationSeconds: minutes * 60 }),
  );
}
