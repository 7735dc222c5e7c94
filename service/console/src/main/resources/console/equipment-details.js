// The parts of the side panel that describe equipment, and its tools other than commands.

import { createActions, findAdministratorObstacle } from "./authority.js";
import { proposeChange } from "./change-dialog.js";
import { createBadge, createButton, createElement, createStationLink, formatConstant } from "./dom.js";
import { isPoint, listTagsOn } from "./equipment.js";
import { createBranchLoading } from "./loading.js";
import { createPageLink } from "./page-parts.js";
import { openOutagePlan, openSupplyPlan } from "./plan-links.js";
import { getStationName } from "./station-names.js";
import { createLastKnownValue } from "./station-status.js";
import { createAddTagActions, createTagActions, createTagWarning } from "./tag-actions.js";

const PLANNED_KINDS = ["LINE", "TRANSFORMER", "BUSBAR"];
const OUTAGE_MINUTES_FIELD = {
  name: "minutes",
  label: "Minutes",
  type: "number",
  min: 1,
  max: 1440,
  value: 60,
  required: true,
};

export function createHeading(equipment) {
  const createLink = (station) => createStationLink(getStationName(station), station);
  return [
    createElement("h2", {}, equipment.name),
    createElement(
      "p",
      { class: "muted" },
      `${formatConstant(equipment.kind)} at `,
      createLink(equipment.station),
      ` · ${equipment.id}`,
    ),
    equipment.remoteStations.length > 0 &&
      createElement("p", { class: "links" }, "Leads to:", equipment.remoteStations.map(createLink)),
  ];
}

/** `lastKnown` describes the earlier value of an unknown point. */
export function createReading(equipment, state, lastKnown) {
  if (!isPoint(equipment)) {
    const color = state.sections[equipment.section];
    return (
      color &&
      createElement("p", {}, color.certainty === "POSSIBLE" ? "Possibly " : "Certainly ", createBadge(color.color))
    );
  }
  if (state.sensorsOutOfService.includes(equipment.id)) {
    return createElement("p", { class: "reading" }, createBadge("OUT_OF_SERVICE"), " Its reading proves nothing.");
  }
  const reading = state.readings[equipment.id];

  return (
    reading &&
    createElement("p", { class: "reading" }, "Reads ", createBadge(reading), lastKnown && [" Outdated: ", lastKnown])
  );
}

/** Returns the reading or color, the tags, and the permits other than `shownPermit`. */
export function createLiveState(equipment, state, shownPermit) {
  const createPermitNote = (permit) =>
    createElement(
      "p",
      { class: "note" },
      createElement("a", { href: "#permits" }, `Permit of ${permit.holder} to ${formatConstant(permit.action)}`),
      " ",
      createBadge(permit.state),
    );
  const createTagNote = (tag) =>
    createElement(
      "div",
      { class: "reason", "data-key": tag.id },
      createElement(
        "p",
        {},
        createBadge(tag.kind),
        ` ${tag.owners.join(", ")}`,
        tag.node && tag.node !== equipment.id && ` at ${tag.node}`,
      ),
      createElement("p", { class: "user-text" }, tag.note),
      createTagWarning(tag),
      createTagActions(tag),
    );
  return [
    createReading(equipment, state, createLastKnownValue(state, equipment.id)),
    createBranchLoading(equipment, state),
    state.permits
      .filter((permit) => permit.device === equipment.id && permit.id !== shownPermit?.id)
      .map(createPermitNote),
    listTagsOn(equipment, state).map(createTagNote),
  ];
}

function requestPlan(goal, { kind, id }) {
  openOutagePlan({ goal, equipment: kind, id });
}

function suspendSensor({ id, name }) {
  proposeChange(`Take ${name} out of service`, [OUTAGE_MINUTES_FIELD], ({ minutes }) => ({
    type: "suspendSensor",
    sensor: id,
    durationSeconds: minutes * 60,
  }));
}

export function createTools(equipment) {
  return createElement(
    "section",
    { class: "equipment-tools" },
    PLANNED_KINDS.includes(equipment.kind) &&
      createActions(
        null,
        createButton("Plan isolation", () => requestPlan("ISOLATE_AND_EARTH", equipment)),
        createButton("Plan restoration", () => requestPlan("RESTORE", equipment)),
      ),
    equipment.kind === "LOAD" &&
      createActions(
        null,
        createButton("Plan supply", () => openSupplyPlan(equipment.id)),
      ),
    createAddTagActions(equipment),
    equipment.kind !== "SOURCE" &&
      createElement("p", {}, createPageLink("Its journal", "journal", { device: equipment.id })),
    equipment.kind === "SENSOR" &&
      createActions(
        findAdministratorObstacle(),
        createButton("Take out of service…", () => suspendSensor(equipment)),
      ),
  );
}
