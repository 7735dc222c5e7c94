// Searches stations and equipment by name.

import { encodePath, getResource } from "./api.js";
import { createElement, createStationLink, formatConstant, setChildren, showError } from "./dom.js";

const DEBOUNCE_MS = 120;
const MAX_HIT_COUNT = 30;

function createHitLink(hit) {
  const isStation = hit.kind === "STATION";
  const detail = isStation ? "station" : `${formatConstant(hit.kind)} · ${hit.stationName}`;
  return createStationLink(
    [hit.name, createElement("small", {}, detail)],
    hit.station,
    ...(isStation ? [] : [hit.id, hit.kind]),
  );
}

export function createSearchBox() {
  const input = createElement("input", {
    type: "search",
    placeholder: "Search stations and equipment",
    "aria-label": "Search",
  });
  const results = createElement("div", { class: "search-results" });
  let timer;

  async function showResults() {
    const text = input.value;
    const hits = text.trim() ? await getResource(encodePath`/v1/search?text=${text}`) : null;
    if (text === input.value) {
      setChildren(
        results,
        hits?.length === 0 ? createElement("small", {}, "No match") : hits?.map(createHitLink),
        hits?.length === MAX_HIT_COUNT &&
          createElement("small", {}, "There may be more matches. Add a word, such as the station's name."),
      );
    }
  }

  input.addEventListener("input", () => {
    clearTimeout(timer);
    timer = setTimeout(() => showResults().catch(showError), DEBOUNCE_MS);
  });
  input.addEventListener("keydown", (event) => {
    if (event.key === "Enter") {
      showResults().then(() => results.querySelector("a")?.click(), showError);
    }
  });
  results.addEventListener("click", () => {
    input.value = "";
    setChildren(results);
  });
  return createElement("div", { class: "search" }, input, results);
}
