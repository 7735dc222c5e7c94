// Resolves the names and ids that users type.

import { getResource } from "./api.js";

/**
 * Returns `{kind, id, name, station, stationName}` of the one element of `kinds` with the id or name `text`, in any
 * letter case. Fails with a message for the user if there is none, or several.
 */
export function resolveElement(kinds, text) {
  return getResource(`/v1/element?${new URLSearchParams({ kinds, name: text })}`);
}
