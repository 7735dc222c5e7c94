// Draws the stations and lines of the whole network. The style sheet derives all colors from data attributes.

import { createSvgElement, formatConstant, formatStationUrl, setChildren } from "./dom.js";
import { getLoadingLevel } from "./loading.js";
import { formatCount, formatPower } from "./page-parts.js";
import { attachViewport } from "./viewport.js";

const ISLAND_COLOR_COUNT = 6;
const MAX_LABEL_LENGTH = 13;
const MIN_LABELED_SPACING_PIXELS = 60;
const MAX_DENSE_SPACING_PIXELS = 20;
const MIN_TRUNK_KV = 200;
const TRIP_MARK = "M14-34l17 28h-34z";

/** Returns the key of the color of `island`. The largest island has its own, and the others share a cycle. */
export function getIslandColor(island) {
  if (island === undefined) {
    return "unknown";
  }
  return island === 1 ? 0 : 1 + ((island - 2) % ISLAND_COLOR_COUNT);
}

export function getStationState(station) {
  if (station.link !== "FRESH") {
    return "SILENT";
  }
  return station.energization === "ENERGIZED" && station.unsuppliedLoadCount > 0 ? "PARTIAL" : station.energization;
}

export function describeStation(station) {
  return [
    `${station.maxKv} kV`,
    station.link !== "FRESH" && formatConstant(station.link),
    station.islands.at(-1) > 1 && `island ${station.islands.join(", ")}`,
    station.tripCount > 0 && formatCount(station.tripCount, "trip"),
    station.unsuppliedLoadCount > 0 && `${formatCount(station.unsuppliedLoadCount, "load")} off`,
    station.unsuppliedPowerMw > 0 && formatPower(station.unsuppliedPowerMw),
    station.unknownLoadCount > 0 && `${formatCount(station.unknownLoadCount, "load")} unknown`,
    station.link === "FRESH" && station.unknownPointCount > 0 && formatCount(station.unknownPointCount, "bad reading"),
    station.hasEarth && "earth",
  ]
    .filter(Boolean)
    .join(" · ");
}

/** A tapped line is a star. Each further circuit between the same stations, counted by `circuitIndex`, bends outward. */
function formatLinePath(ends, circuitIndex) {
  const [first, second] = ends;
  const offset =
    (8 * Math.ceil(circuitIndex / 2) * (-1) ** circuitIndex) / Math.hypot(second.x - first.x, second.y - first.y);
  const getMean = (axis) => ends.reduce((sum, end) => sum + end[axis], 0) / ends.length;
  const x = Math.round(getMean("x") + offset * (first.y - second.y));
  const y = Math.round(getMean("y") + offset * (second.x - first.x));
  return ends.map((end) => `M${end.x} ${end.y}L${x} ${y}`).join("");
}

function createLines(layout) {
  const circuitCounts = new Map();
  return new Map(
    layout.lines.map(({ id, nominalKv, stations }) => {
      const indexes = stations.toSorted();
      const circuitIndex = circuitCounts.get(String(indexes)) ?? 0;
      circuitCounts.set(String(indexes), circuitIndex + 1);
      const d = formatLinePath(
        indexes.map((index) => layout.stations[index]),
        circuitIndex,
      );
      return [id, createSvgElement("path", { d, "data-id": id, class: nominalKv >= MIN_TRUNK_KV && "trunk" })];
    }),
  );
}

function drawStation({ area, marker }, station) {
  const state = getStationState(station);
  for (const element of [area, marker]) {
    Object.assign(element.dataset, { state, island: getIslandColor(station.islands.at(-1)) });
  }
  const { name } = station;
  setChildren(
    marker,
    createSvgElement("title", {}, `${name}: ${describeStation(station)}`),
    state === "SILENT"
      ? createSvgElement("rect", { x: -21, y: -21, width: 42, height: 42 })
      : createSvgElement("circle", { r: 13 }),
    station.tripCount > 0 && createSvgElement("path", { class: "trip-mark", d: TRIP_MARK }),
    createSvgElement(
      "text",
      { y: 33 },
      name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name,
    ),
  );
}

/** `layout` is the reply of /v1/network-diagram. */
export function createNetworkDiagram(layout) {
  const lines = createLines(layout);
  const stations = new Map(
    layout.stations.map(({ id, x, y }) => [
      id,
      {
        area: createSvgElement("circle", { cx: x, cy: y, r: 0.72 * layout.spacing }),
        marker: createSvgElement("a", {
          href: formatStationUrl(id),
          tabindex: -1,
          "data-id": id,
          transform: `translate(${x} ${y})`,
        }),
      },
    ]),
  );
  const listParts = (name) => [...stations.values()].map((parts) => parts[name]);
  const element = createSvgElement(
    "svg",
    { class: "diagram network", "aria-label": "Network diagram" },
    createSvgElement("g", { class: "areas" }, listParts("area")),
    createSvgElement("g", { class: "lines" }, [...lines.values()]),
    createSvgElement("g", { class: "markers" }, listParts("marker")),
  );

  function updateDetailLevel() {
    const { width, height } = element.viewBox.baseVal;
    const scale = Math.min(element.clientWidth / width, element.clientHeight / height);
    element.classList.toggle("dense", scale * layout.spacing < MAX_DENSE_SPACING_PIXELS);
    element.classList.toggle("labeled", scale * layout.spacing >= MIN_LABELED_SPACING_PIXELS);
  }
  new MutationObserver(updateDetailLevel).observe(element, { attributeFilter: ["viewBox"] });
  new ResizeObserver(updateDetailLevel).observe(element);

  return {
    element,
    viewport: attachViewport(element, layout),
    showStation: (station) => drawStation(stations.get(station.id), station),
    /** A line inside one station is not drawn. */
    showLine: (id, energization) => lines.get(id)?.setAttribute("data-state", energization),
    showLoading(id, percent) {
      const path = lines.get(id);
      if (path) {
        path.dataset.loading = getLoadingLevel(percent);
        setChildren(path, percent >= 0 && createSvgElement("title", {}, `${id}: at most ${percent}% of its rating`));
      }
    },
  };
}
