// Resolves the names that users type, and the ids in replies.

import { getResource, postQuery } from "./api.js";
import { createElement, createStationLink, setChildren } from "./dom.js";

const MAX_BATCH_SIZE = 1000;

/** By kind and id, `{promise, element}`. The model bounds its size. */
const lookups = new Map();
const openBatchesByKind = new Map();

/**
 * Returns `{kind, id, name, station, stationName}` of the one element of `kinds` with the id or name `text`, in any
 * letter case. Fails with a message for the user if there is none, or several.
 */
export function resolveElement(kinds, text) {
  return getResource(`/v1/element?${new URLSearchParams({ kinds, name: text })}`);
}

/** A model update can rename and move elements. */
export function clearElementNames() {
  lookups.clear();
}

/** The ids that one rendering needs share a request. */
async function requestElement(kind, id) {
  let batch = openBatchesByKind.get(kind);
  if (!batch || batch.ids.length === MAX_BATCH_SIZE) {
    const ids = [];
    const reply = Promise.resolve().then(() => {
      openBatchesByKind.delete(kind);
      return postQuery("/v1/element-names", { kind, ids });
    });
    batch = { ids, reply };
    openBatchesByKind.set(kind, batch);
  }
  batch.ids.push(id);
  return (await batch.reply).find((element) => element.id === id);
}

function getLookup(kind, id) {
  const key = `${kind} ${id}`;
  if (!lookups.has(key)) {
    const lookup = {};
    lookup.promise = requestElement(kind, id).then(
      (element) => Object.assign(lookup, { element }),
      () => lookups.delete(key),
    );
    lookups.set(key, lookup);
  }
  return lookups.get(key);
}

/** Returns the element like `resolveElement`, or undefined if the model lacks `id` or the request fails. */
export async function findElement(kind, id) {
  const lookup = getLookup(kind, id);
  await lookup.promise;
  return lookup.element;
}

/** Returns `id`, which becomes a link with its station's name once that is loaded. A switch keeps the id that commands use. */
export function createElementLink(kind, id, action) {
  const node = createElement("span", {}, id);
  const lookup = getLookup(kind, id);
  function showLink() {
    if (lookup.element) {
      const { name, station, stationName } = lookup.element;
      const label = kind === "SWITCH" ? id : name;
      setChildren(
        node,
        createStationLink(
          label.includes(stationName) ? label : `${label} at ${stationName}`,
          station,
          id,
          kind,
          action,
        ),
      );
    }
  }
  if (lookup.element) {
    showLink();
  } else {
    lookup.promise.then(showLink);
  }
  return node;
}

export function createLoadLinks(ids) {
  return ids.map((id) => createElementLink("LOAD", id));
}
