// Checks an uploaded or pasted schedule. Its compressed bytes are in the URL, so a reload checks it again.

import { callApi } from "./api.js";
import { openDialog } from "./dialog.js";
import { createButton, createElement, showError } from "./dom.js";
import { formatUrl } from "./page-parts.js";
import { createScheduleView, createStudy, createStudyPage } from "./schedule-view.js";
import { STUDY_OPTIONS } from "./step-report.js";

const MAX_FILE_BYTES = 1 << 20;
const PASTED_TITLE = "Pasted schedule";
const PASTE_FIELD = {
  name: "text",
  label: "Rows from a spreadsheet, with the header",
  multiline: true,
  required: true,
  placeholder: "device,action,synchronize,note",
};

function transformBytes(content, transformer) {
  return new Response(new Blob([content]).stream().pipeThrough(transformer)).arrayBuffer();
}

async function encodeContent(content) {
  const bytes = new Uint8Array(await transformBytes(content, new CompressionStream("deflate")));
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

async function decodeContent(text) {
  if (!text) {
    throw new Error("The file is larger than the limit of 1 MiB.");
  }
  try {
    const bytes = Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
    return await transformBytes(bytes, new DecompressionStream("deflate"));
  } catch {
    throw new Error("The schedule in this URL is incomplete. Open the file again.");
  }
}

/** An oversized `blob` also gets its page, so that no earlier schedule stays on display. */
async function openSchedule(title, blob) {
  location.hash = formatUrl("orders", { title, schedule: blob.size > MAX_FILE_BYTES ? "" : await encodeContent(blob) });
}

/** `encodedRows` is the URL parameter of a pasted schedule, which the dialog offers for correction. */
export function createUploadButtons(encodedRows) {
  const fileInput = createElement("input", { type: "file", accept: ".csv,.json,.txt", hidden: true });
  fileInput.addEventListener("change", async () => {
    const [file] = fileInput.files;
    await openSchedule(file.name, file).catch(showError);
    fileInput.value = "";
  });
  async function pasteRows() {
    // The page already reports a parameter that cannot be decoded.
    const value = new TextDecoder().decode(await decodeContent(encodedRows).catch(() => undefined));
    openDialog("Check a schedule", [{ ...PASTE_FIELD, value }], "Check", ({ text }) =>
      openSchedule(PASTED_TITLE, new Blob([text])),
    );
  }
  return [
    fileInput,
    createButton("Open a CSV or JSON file…", () => fileInput.click()),
    createButton("Paste rows…", pasteRows),
  ];
}

export function createSchedulePage(parameters) {
  const title = parameters.get("title") ?? "Schedule";
  async function checkSchedule() {
    const content = await decodeContent(parameters.get("schedule"));
    return createScheduleView(title, await callApi("POST", "/v1/schedules", content, STUDY_OPTIONS));
  }
  return createStudyPage(
    createStudy(title, "Check again", checkSchedule),
    createElement(
      "div",
      { class: "actions tabs" },
      createUploadButtons(title === PASTED_TITLE && parameters.get("schedule")),
    ),
  );
}
