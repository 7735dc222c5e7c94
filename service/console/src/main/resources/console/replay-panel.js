// The side panel of the replay. It has no button that changes anything.

import { compareAlarms, createAlarmSubjects, formatAlarmMessage } from "./alarm-view.js";
import {
  createBadge,
  createButton,
  createElement,
  createLongList,
  createStationLink,
  formatConstant,
  formatDuration,
} from "./dom.js";
import { isSwitch } from "./equipment.js";
import { createHeading, createReading } from "./equipment-details.js";
import { createReplayParameters } from "./journal-page.js";
import { formatLocalTime } from "./local-time.js";
import { createFigures, createPageLink, sumField } from "./page-parts.js";
import { createLoadList, createRefusal } from "./reasons.js";
import { describeCommand, getStationName } from "./station-names.js";
import { createTripList } from "./station-status.js";
import { createTagWarning, getTagTarget } from "./tag-actions.js";

const COLLAPSED_ITEM_COUNT = 3;
const MAX_LISTED_COUNT = 100;

function createSection(title, items, createItem) {
  return (
    items.length > 0 &&
    createElement(
      "section",
      { class: title.toLowerCase() },
      createElement("h3", {}, `${title} (${items.length})`),
      createLongList(items.slice(0, MAX_LISTED_COUNT).map(createItem), COLLAPSED_ITEM_COUNT),
      items.length > MAX_LISTED_COUNT && createElement("p", { class: "muted" }, "Open a station to see the others."),
    )
  );
}

function createAlarmItem(alarm) {
  return [
    createBadge(alarm.code),
    " ",
    alarm.station && createStationLink(getStationName(alarm.station), alarm.station),
    ` ${alarm.state === "ACTIVE" ? "active" : "returned"}, `,
    alarm.acknowledgedBy ? `acknowledged by ${alarm.acknowledgedBy}` : "unacknowledged",
    createElement("p", {}, formatAlarmMessage(alarm)),
    createAlarmSubjects(alarm),
  ];
}

function createPermitItem(permit) {
  return [
    createBadge(permit.state),
    ` ${permit.holder}: `,
    createStationLink(describeCommand(permit), permit.station, permit.device),
  ];
}

function createTagItem(tag) {
  return [
    createBadge(tag.kind),
    " ",
    createStationLink(getTagTarget(tag), tag.stations[0], getTagTarget(tag)),
    ` ${tag.owners.join(", ")}: ${tag.note}`,
    createTagWarning(tag),
  ];
}

function createRecordList(state, records) {
  const station = state.station?.station;
  const createItem = (record) =>
    createElement(
      "p",
      { class: "record", title: record.text },
      createPageLink(formatLocalTime(record.wallTimeMs).slice(11), "replay", createReplayParameters(record)),
      ` ${formatConstant(record.kind)} `,
      createBadge(record.event),
      record.user && ` ${record.user}:`,
      ` ${record.text}`,
    );
  const filters = { to: formatLocalTime(state.wallTimeMs), ...(station && { station }) };
  return createElement(
    "section",
    { class: "records" },
    createElement("h3", {}, "Latest events", createPageLink("Open in the journal", "journal", filters)),
    records.map(createItem),
  );
}

function createPreview({ equipment, operation, preview }, onOperation) {
  const choices = [
    ["Open", { action: "OPEN", synchronize: false }],
    ["Close", { action: "CLOSE", synchronize: false }],
    equipment.synchroCheck && ["Synchronize", { action: "CLOSE", synchronize: true }],
  ];
  const isChosen = ({ action, synchronize }) => action === operation.action && synchronize === operation.synchronize;
  return [
    createElement("h3", {}, "What if"),
    createElement(
      "div",
      { class: "choice" },
      choices
        .filter(Boolean)
        .map(([label, choice]) =>
          createButton(`${label}?`, () => onOperation(choice), isChosen(choice) ? "active" : ""),
        ),
    ),
    preview && [
      createElement(
        "p",
        { class: "preview" },
        preview.decisionId ? `The command of ${preview.user} was ` : "Would have been ",
        createBadge(preview.outcome),
      ),
      createRefusal(preview),
      preview.outcome !== "REFUSED" &&
        preview.loadsLost?.length > 0 &&
        createElement("div", { class: "note" }, createLoadList("Loads lost", preview.loadsLost)),
    ],
  ];
}

function describeLastKnown({ value, ageMs }) {
  return `was ${formatConstant(value)} ${ageMs === null ? "at an unknown time" : `${formatDuration(ageMs)} earlier`}`;
}

function createSelection(station, selection, onOperation) {
  if (!selection) {
    return createElement(
      "p",
      { class: "muted" },
      "Select a switch to see whether a command would have been permitted.",
    );
  }
  const { equipment } = selection;
  const lastKnown = station.lastKnown[equipment.id];
  return [
    createHeading({ ...equipment, station: station.station }),
    createReading(equipment, station, lastKnown && describeLastKnown(lastKnown)),
    isSwitch(equipment) && createPreview(selection, onOperation),
  ];
}

/** `selection` is null, or has the `equipment` and, for a switch, the `operation` and its `preview`. */
export function createReplayPanel(state, records, selection, onOperation) {
  const { stations } = state.overview;
  return [
    state.station
      ? createSelection(state.station, selection, onOperation)
      : createFigures({
          Silent: stations.filter((station) => station.link !== "FRESH").length,
          "Loads off": sumField(stations, "unsuppliedLoadCount"),
          Trips: sumField(stations, "tripCount"),
        }),
    createRecordList(state, records),
    state.station && createTripList(state.station),
    createSection("Alarms", state.alarms.toSorted(compareAlarms), createAlarmItem),
    createSection("Permits", state.permits, createPermitItem),
    createSection("Tags", state.tags, createTagItem),
  ];
}
