// The time slider of the replay, with its time field and step buttons.

import { createButton, createElement, formatTime, showError } from "./dom.js";
import { formatLocalTime, parseLocalTime, TIME_INPUT_ATTRIBUTES } from "./local-time.js";

const SPANS_MS = { "10 min": 600_000, "1 h": 3_600_000, "1 day": 86_400_000, "All retained": Infinity };

/** `onTime(wallTimeMs)` selects a time, and `onEventStep(direction)` the previous (-1) or next (1) journal record. */
export function createReplayControls(onTime, onEventStep) {
  let range = null;
  let timeMs = null;
  const startLabel = createElement("small");
  const endLabel = createElement("small");
  const slider = createElement("input", {
    type: "range",
    step: 1000,
    "aria-label": "Time",
    oninput: () => selectTime(slider.valueAsNumber),
  });
  const timeInput = createElement("input", {
    ...TIME_INPUT_ATTRIBUTES,
    name: "time",
    "aria-label": "Date and time",
    onchange: selectTypedTime,
  });
  const spanSelect = createElement(
    "select",
    { "aria-label": "Span of the slider", onchange: centerSlider },
    Object.keys(SPANS_MS).map((name) => createElement("option", {}, name)),
  );

  function selectTime(newTimeMs) {
    timeMs = newTimeMs;
    onTime(newTimeMs);
  }

  function selectTypedTime() {
    try {
      selectTime(timeInput.value.trim() ? parseLocalTime(timeInput.value) : timeMs);
    } catch (error) {
      showError(error);
    }
  }

  function centerSlider() {
    if (range) {
      const spanMs = SPANS_MS[spanSelect.value];
      const endMs = Math.min(range.last.wallTimeMs, Math.max(timeMs + spanMs / 2, range.first.wallTimeMs + spanMs));
      slider.min = Math.ceil(Math.max(range.first.wallTimeMs, endMs - spanMs) / 1000) * 1000;
      slider.max = Math.ceil(endMs / 1000) * 1000;
      slider.value = timeMs;
      startLabel.textContent = formatTime(Number(slider.min));
      endLabel.textContent = formatTime(Number(slider.max));
    }
  }

  const createStepButton = (label, stepMs) =>
    createButton(label, () => range && selectTime(Math.max(range.first.wallTimeMs, timeMs + stepMs)), "repeatable");

  return {
    element: createElement(
      "div",
      { class: "replay-controls" },
      createElement(
        "div",
        { class: "actions" },
        timeInput,
        createStepButton("−1 min", -60_000),
        createStepButton("−10 s", -10_000),
        createButton("Previous event", () => onEventStep(-1), "repeatable"),
        createButton("Next event", () => onEventStep(1), "repeatable"),
        createStepButton("+10 s", 10_000),
        createStepButton("+1 min", 60_000),
      ),
      createElement("div", { class: "slider" }, startLabel, slider, endLabel, spanSelect),
    ),
    /** Moves the controls to `newTimeMs`, except for the one in use. `newRange` is what can be replayed. */
    showTime(newTimeMs, newRange) {
      const isFirst = !range;
      range = newRange;
      timeMs = newTimeMs;
      if (document.activeElement !== timeInput) {
        timeInput.value = formatLocalTime(timeMs);
      }
      if (isFirst || timeMs < Number(slider.min) - 1000 || timeMs > Number(slider.max)) {
        centerSlider();
      } else if (document.activeElement !== slider) {
        slider.value = timeMs;
      }
    },
  };
}
