// The display names of stations, for replies that contain only ids.

import { getResource } from "./api.js";

let names = new Map();

export async function loadStationNames() {
  const overview = await getResource("/v1/stations");
  names = new Map(overview.stations.map((station) => [station.id, station.name]));
}

export function getStationName(station) {
  return names.get(station) ?? station;
}

/** Names the command of a decision, permit or override. */
export function describeCommand({ action, synchronize, device, station }) {
  return `${synchronize ? "SYNCHRONIZE" : action} ${device} at ${getStationName(station)}`;
}
