// The grid: stations without current data first, then the others by energized island.

import { createElement, createStationLink, formatConstant, setChildren } from "./dom.js";

const NOT_FRESH_GROUP = -1;
const DEAD_GROUP = 0;

function getGroups(station) {
  if (station.link !== "FRESH") {
    return [NOT_FRESH_GROUP];
  }
  return station.islands.length > 0 ? station.islands : [DEAD_GROUP];
}

function formatGroupTitle(group) {
  if (group === NOT_FRESH_GROUP) {
    return "No current data";
  }
  return group === DEAD_GROUP ? "Not certainly energized" : `Island ${group}`;
}

function createTile(station) {
  const isFresh = station.link === "FRESH";
  const remarks = [
    `${station.maxKv} kV`,
    !isFresh && formatConstant(station.link),
    isFresh && station.unknownPointCount > 0 && `${station.unknownPointCount} unknown`,
    isFresh && station.unsuppliedLoadCount > 0 && `${station.unsuppliedLoadCount} loads off`,
    station.hasEarth && "earth",
  ];
  const content = [
    createElement("span", {}, station.name),
    createElement("small", {}, remarks.filter(Boolean).join(" · ")),
  ];
  const tile = createStationLink(content, station.id);
  tile.className = "tile";
  tile.title = tile.firstChild.textContent;
  tile.dataset.color = station.islands.length > 0 ? "ENERGIZED" : "DEAD";
  if (!isFresh) {
    tile.dataset.color = "UNDEFINED";
  }
  tile.classList.toggle("warning", !isFresh || station.unknownPointCount > 0 || station.unsuppliedLoadCount > 0);
  tile.classList.toggle("has-earth", station.hasEarth);
  return tile;
}

export function createOverviewPage() {
  const element = createElement("div", { class: "page" });
  const entries = new Map();
  const collator = new Intl.Collator(undefined, { numeric: true });

  function renderGroups() {
    const members = [...entries.values()]
      .sort((first, second) => collator.compare(first.station.name, second.station.name))
      .flatMap((entry) => getGroups(entry.station).map((group, index) => ({ group, tile: entry.tiles[index] })));
    // Islands are numbered from the largest. Small ones need attention, so they come first.
    const getRank = (group) => (group > DEAD_GROUP ? 1 / group : group);
    const sections = [...Map.groupBy(members, (member) => member.group)]
      .sort(([first], [second]) => getRank(first) - getRank(second))
      .map(([group, groupMembers]) => [
        createElement(
          "h2",
          {},
          formatGroupTitle(group),
          createElement("small", {}, `${groupMembers.length} of ${entries.size} stations`),
        ),
        createElement(
          "div",
          { class: "tiles" },
          groupMembers.map((member) => member.tile),
        ),
      ]);
    setChildren(element, sections);
  }

  function applyOverview(overview) {
    if (overview.complete) {
      entries.clear();
    }
    let hasRegrouped = overview.complete;
    for (const station of overview.stations) {
      const previous = entries.get(station.id);
      const tiles = getGroups(station).map(() => createTile(station));
      entries.set(station.id, { station, tiles });
      if (previous && String(getGroups(previous.station)) === String(getGroups(station))) {
        for (const [index, tile] of tiles.entries()) {
          previous.tiles[index].replaceWith(tile);
        }
      } else {
        hasRegrouped = true;
      }
    }
    if (hasRegrouped) {
      renderGroups();
    }
  }

  return { element, query: { types: "overview" }, onEvent: (type, data) => type === "overview" && applyOverview(data) };
}
