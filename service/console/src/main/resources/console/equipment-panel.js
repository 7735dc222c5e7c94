// The side panel of the selected equipment. The selection outlives the page, so that a refusal stays highlighted while
// the operator follows its path into other stations.

import { addSignOutListener } from "./api.js";
import { CommandFlow } from "./command-flow.js";
import { createCommandView } from "./command-view.js";
import { createButton, createElement, createStationLink, setChildren, updateChildren } from "./dom.js";
import { getElementType, isLoadBreaking, isSwitch } from "./equipment.js";
import { createHeading, createLiveState, createTools } from "./equipment-details.js";
import { createStationLoadings } from "./loading.js";
import { createRefusal } from "./reasons.js";
import { getStationName } from "./station-names.js";
import { createTripList, createUnknownReadings, SHADOW_MODE_TEXT } from "./station-status.js";
import { createSwitchHistory, loadSwitchHistory } from "./switch-history.js";

const HISTORY_POLL_INTERVAL_MS = 2000;

const element = createElement("aside", { tabindex: -1 });
let selected = null;
let flow = null;
let switchHistory = null;
let historyTimeMs = -Infinity;
let stationState = null;
let onSelectionChange = () => {};

addSignOutListener(() => {
  selected = null;
  flow = null;
});

/** Returns the panel for a new station page. `listener` gets the selection, with what the diagram must highlight. */
export function attachPanel(listener) {
  onSelectionChange = listener;
  updatePanel(null);
  return element;
}

/** `state` is null while there is no current data. */
export function updatePanel(state) {
  stationState = state;
  renderPanel();
}

export async function refreshCommand() {
  flow?.refreshState();
  if (flow && performance.now() - historyTimeMs > HISTORY_POLL_INTERVAL_MS) {
    historyTimeMs = performance.now();
    switchHistory = await loadSwitchHistory(selected.id).catch(() => null);
    renderPanel();
  }
}

/** `operation` has `action` and `synchronize`. By default it is that of the switch's permit, or else reverses the switch. */
export function selectEquipment(equipment, operation) {
  selected = { ...equipment, station: stationState.station };
  historyTimeMs = -Infinity;
  startCommand(
    operation ??
      stationState.permits.find((permit) => permit.device === equipment.id) ?? {
        action: stationState.readings[equipment.id] === "OPEN" ? "CLOSE" : "OPEN",
      },
  );
  element.focus();
}

function startCommand({ action, synchronize = false }) {
  const { id: device, station } = selected;
  const command = { device, station, action, synchronize, isLoadBreaking: isLoadBreaking(selected) };
  const isVisible = () => flow?.command === command && element.isConnected && stationState?.station === station;
  flow = isSwitch(selected) ? new CommandFlow(command, renderPanel, isVisible) : null;
  setChildren(element);
  renderPanel();
  refreshCommand();
}

function getCurrentVerdict() {
  return flow?.decision && !flow.isRefusalOutdated() ? flow.decision : flow?.preview;
}

/** It has no button, because an operator would expect it to act on the station shown. */
function createRemoteSelection() {
  const { id, name, station } = selected;
  return [
    createElement(
      "p",
      { class: "note remote-selection" },
      "The selection is in another station. Return to ",
      createStationLink(`${name} at ${getStationName(station)}`, station, id, getElementType(selected)),
      " to operate it.",
    ),
    getCurrentVerdict() && createRefusal({ reasons: getCurrentVerdict().reasons }),
  ];
}

function createSelectionView() {
  if (!selected) {
    return createElement(
      "p",
      { class: "muted" },
      "Select a switch to preview a command, or a line, transformer or busbar to tag it or plan an outage.",
    );
  }
  if (!stationState) {
    return [createHeading(selected), createElement("p", { class: "muted" }, "No current data.")];
  }
  if (selected.station !== stationState.station) {
    return createRemoteSelection();
  }
  // Tags and other permits follow the command, so that its buttons do not move under the pointer when they change.
  const [reading, ...restrictions] = createLiveState(selected, stationState, flow?.permit);
  return [
    createHeading(selected),
    reading,
    flow && [createActionChoice(), createCommandView(flow, stationState.shadow && SHADOW_MODE_TEXT)],
    restrictions,
    createTools(selected),
    flow && switchHistory?.device === selected.id && createSwitchHistory(switchHistory),
  ];
}

function renderPanel() {
  updateChildren(
    element,
    createSelectionView(),
    stationState && [
      createTripList(stationState),
      createUnknownReadings(stationState),
      createStationLoadings(stationState),
    ],
  );
  const showsPreview = getCurrentVerdict() === flow?.preview || flow.permit?.state === "ISSUED";
  onSelectionChange({
    equipment: selected,
    command: flow?.command,
    reasons: getCurrentVerdict()?.reasons ?? [],
    colorChanges: (showsPreview && flow?.preview?.colorChanges) || [],
  });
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
      return createButton(label, () => selectOperation({ action, synchronize }), isActive ? "active" : "");
    }),
  );
}

function selectOperation(operation) {
  startCommand(operation);
  element.querySelector(".choice .active").focus();
}
